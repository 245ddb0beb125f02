# The directory commits assignments, and keeps seats in memory

This replaces the part of [the first design](directory.md) that put the servers' claims in the log.

## The problem

Three wrong answers had expected-failure tests, and all three came from what the log carried.

- Every claim cost a log entry, so a first join was settled at once to save one. The directory then could not tell it from a join that had been abandoned.
  A called-off move was listed in the wrong cell for 3 s (`CalledOffMoveTest`), and a refused join ended a phone whose ticket the directory did not know of.
- A move got a new generation from the clock, so a drain that brought an older device into the newer one's cell ended the newer (`SecondDeviceTest`).

A rejoin also took three records in the log: the join, its take-up and the old seat's release. And the registry swept all cells for second devices, which could not work while it was down.

## What was built

The log holds room, participant and generation. The leader keeps the claims in memory, and each server reports them under a lease. A take-up is now a datagram, so every join waits for one before it ends anything.
One rule is left: a claim ends when a higher generation is seated. It needs no history, so a new leader reaches the same lists from the reports in any order (`CellSeatsTest`).

The first design feared that an election in a stampede would make 40 servers send 200,000 claims again. They do, but waiting joins go first, and the cell is named silent until the rest have arrived.
A lease is granted only after an entry has passed through the log, so a deposed leader can take no server back.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How to order devices | Put the first join's time in a new receipt; or let a rejoin take its receipt's generation plus one | The second. Released clients check the receipt's signed form, and this leaves it as it is |
| A rejoin's generation | Keep the old one, so that there is nothing to store; or raise it | Raise it. With equal generations, two apps with one saved receipt would both hear, and the conformance judge requires a rise |
| A raised generation that is not committed | Report the committed one after a power cut; commit it later; or let an assignment cover its device's 100 generations | The last, since the others can report less than was acknowledged. It begins with a room's first rejoin, so look-ups stay exact in rooms that have none |
| Presence across cells | Keep the marks that readers raised through the log; make readers key by cell; or report the remaining seats after a departure | The last. It stores nothing, and rosters that go by the highest generation still work. Only departures are asked about, and those questions skip the log |
| Old records | Keep the old state machine to replay them exactly; or read every claimed seat as assigned | The second. Members may differ by a few departed listeners, so an inherited assignment covers no join, and one command drops what is left of them after a minute |
| An older device that meets a newer | Refuse it; or welcome it and end it | WebSocket and WHEP clients are refused. The released SDK repeats a refused join without end, so a native listener is welcomed and then ended |

None of the losing options was built.

## Wrong guesses

**A device was first named by the millisecond of its first join,** on the guess that nobody starts two devices in one millisecond. The property test of lists does, and 8 of 60 seeds listed two devices as one.
Now the cells take turns at tenths of a millisecond (`NewDevices`), and a leader raises the second of two equal generations.

**An arrival was first reported when a join was listed.** But a list hides a join that is not taken up if its participant hears elsewhere, and no event followed at the take-up. One of those 60 seeds ended with a wrong roster, and this is our reading of it.
Arrivals are now reported at the take-up. With both changes all 60 seeds pass.

## What it gained

`bench directory --servers 8 --listeners 100000` ran twice on each build, in turns, on four cores of a busy machine. The signing of receipts shares those cores, so the seconds say little about a real directory. The counts of entries are firmer.

| Round | 0.3.0, s | Now, s | Log entries before | Now |
|---|---|---|---|---|
| First joins | 5.7, 5.8 | 6.0, 6.1 | 176, 170 | 191, 163 |
| Rejoins with tokens alone | 6.6, 7.3 | 4.7, 5.0 | 304, 314 | 152, 159 |
| The same, with the leader killed | 5.8, 5.4 | 4.9, 4.6 | | |
| Rejoins by receipt, on the two members left | not run | 2.8, 3.2 | | 4, 5 |

The second row is what taking the claims out of the log gained by itself, and the last what skipping the commit added. First joins were 5% slower; the leader now fills two tables.
After the leader was killed, all seats were on record about half a second later than in the other rounds.

Removing the sweep also took each listener's token out of its seat. That was not measured again; [adding it](../bugs/joins/two-devices-in-two-cells.md) had cost about 350 bytes a listener.

## What it costs

- Each change of a directory's leader tells readers of presence `missed`, and they list the room again.
- A new leader starts the minute for which departed listeners are kept afresh, so leaders that each last under 70 s forget nobody.
- A rejoin that shares a batch with a first join waits for that join's commit.
- A stock player shows no receipt, so each of its joins is a new device.

## The exact rules in 0.4.0

A cell's *directory* is a [Raft group](../../docs/storage.md). It commits an *assignment* for each listener, which names the room, the participant and a [generation](../../docs/cells.md#devices-and-generations).

Which voice server has each listener is kept only in the leader's memory. Each server sends the leader heartbeats, and *claims* its listeners' seats by reporting them. A new leader learns the seats afresh from the servers.

### Joins

1. The listener's server asks the directory for an assignment. If it gets none within 3 s, the join is refused and holds no seat.
2. Once a majority of the directory has synced the assignment, the server acknowledges the join with a signed *receipt*.
3. The client answers the acknowledgement, with a ping, a DTLS handshake or the reply to a status.
4. Only then does the participant's earlier session in that cell end, with `REPLACED`. So a join that is refused or abandoned ends nothing. In a stampede this step may wait for 1 s, behind the joins of others.

A device that rejoins with its receipt, while the cell still has its assignment, needs no commit. Only the first such rejoin in each room is committed, and that covers the later ones.

The rank is a number called the *generation*. It starts as the time of the device's first join, in microseconds, by the server's wall clock as far as [the cluster's clock allows](../bugs/joins/a-wrong-clock-outranks-a-newer-device.md). Its last two digits count the device's rejoins, in any cell. A failover does not change it.

A join counts as a new device, and takes the cell's seat, in each of these cases:

- It shows no receipt. A stock WHEP player never has one.
- It comes from an app that has started afresh and restored what an earlier one saved. So a saved receipt can be restored twice, or late.
- Its receipt has lapsed, or was issued for another token.
- Its receipt is an old one of a device that has since used up its last two digits in this cell.
- Its receipt is of a session that this cell has ended as `REPLACED`. That lets a user take the seat back.

Cells never compare their listeners, which has two consequences:

- Devices in two cells may be ranked wrongly if their first joins are closer than the cells' clocks differ, once those have been checked.
- Each cell is believed about its own listeners. One that invents a seat can hide the true one from lists and look-ups, though the listener still hears. [That is open](../bugs/joins/a-cell-invents-a-move.md).
