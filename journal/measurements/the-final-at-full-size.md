# The final at its full size, and the stampede that was in its way

A cell of 200,000 took 9.9 s to rejoin, with gaps of 1,751 ms ([report](failed/trunks-one-cell-latest.json.gz); [10.9 s](failed/trunks-one-cell.json.gz) a build earlier).
Every voice machine was 90% busy, so we had put it down to CPU. Now it takes 3.1 to 4.5 s, and 1.2 million have [passed](runs-up-to-0.2.0.md#the-final).

## Finding the cause

Eight servers on four machines of the same shape, with the same 5,000 listeners each, rejoined in 4.1 and 4.3 s. So CPU explained less than half. We read every server's counters and threads twice a second there, and the old run's timeline again.

That timeline showed the cell seating 20,000 a second for as long as one machine's datagrams waited 1.7 s in its trunks, and 35,000 as soon as they did not.
A server with a line at its door offered the doors as many seats as it had just filled, about 100. One that had turned nobody away offered all its free seats.
The machine that had been cut off had 8,000 for each server, and turned nobody away because their questions had not reached it yet. So the further behind it fell, the more it was sent.
This is inferred from the timeline and the code: the old run had no counters by server.

| Seen | Change | Its own gain |
|---|---|---|
| The herd above | Every server offers about a second's joins: five times what it has just taken, or at most 2,000 (81a4a68) | In `RejoinTest` an empty server of three draws a third of a crowd, not 42%. In a simulated rejoin, 0.1 s of 2.4 |
| 7,000 turns dealt in half a second to 5,000 listeners, since each repeated probe took one | A repeat is told what is left of its first turn | 96,000 of 372,000 turns saved in a full cell's rejoin. No time in the simulation |
| A new server with 73 listeners refused joins for 4 s. Its load was its own start and standbys' handshakes, all taken for audio and doubled for the loss of a machine | Those count as other work, and shedding needs a load of audio (81a4a68, d91e89a) | Only shown as a case of `RejoinTest` |
| New servers opened 3,500 standbys each before they seated anybody | In a rush, a server under 3 s old is not named as a standby (955e616) | 500 to 2,600 standbys in its first seconds. No gain in time was seen |
| A listener whose first pings had waited in a queue took frames for too old until its next ping, and missed 15% | It pings again at once | In `RejoinTest` it hears within 0.6 s. On machines the worst listener had 85% before, and 90 to 99.9% after |
| The last 1% slept through a second of free seats | Pauses grow with the length of a search, not with its failures | None that we could see |
| The directory committed nothing for a second while it unlisted the listeners of 20 dead servers | It waits up to 3 s more while they are being replaced by their own rejoins (bc62129) | Not measured on machines |

The simulation says little here. We switched four of these off in turn, with 15,000 listeners on four servers, one of them empty and three times as slow: 2.3 and 2.4 s became 2.4 and 2.5, all of it from the first row.
It has no queue before a server's socket, no compiler and no collector. On machines a run of a cell costs 20 core-hours, so the changes were measured together, and with [cheaper joins](the-cost-of-a-join.md).

## What was the rig's

| Fault | Change |
|---|---|
| Two servers had 6 cores with the trunks and the network's tunnel, where the sizing gives each 4 | 8 cores. With 81a4a68, and larger heaps on three machines of four, that took eight servers from 4.1 s to 2.4 and 2.7 |
| A heap of 256 MiB grew in a stampede, and these machines take 20 µs to touch a new page. We suspect that in one gap of 1,252 ms. The directory's collector took over a core | 512 MiB and 1 GiB, touched at the start. A host's collectors then took at most 0.2 s of CPU in a rejoin, not 0.6 to 1.5. With 1 GiB a new voice server started a second later, and gained nothing |
| A replacement counted the dead servers as neighbours, and got one sending thread. Every node read a new cluster file twenty times | Both fixed |

So the fall from 9.9 s is partly larger machines. We did not run the old build on them.

## The runs of a full cell

Each is one run, on machines of 8 cores.

| Build | Plain | Leader killed | Half replaced | Both | |
|---|---|---|---|---|---|
| 81a4a68 | 4.6 s | | | 9.5 s | Void: one machine was several times slower than the rest |
| 82601d6 | 3.3 s | 2.8 s | 5.9 s | | |
| 82601d6, with phones and an empty machine | 4.1 s | | | 8.0 s | |
| 6903326, with shorter pauses | 3.1 s | | 7.2 s | | A second replacement removed every door in the listeners' URL, so it says nothing |

## What stops "half replaced"

It is not met, and the last change in the table above has not been tried against it. We believe that the limit is seats and a cold start, no longer admission.

Twenty survivors have 160,000 seats, and the old sessions of their own listeners hold 100,000 until those rejoin. So they are full when 60% are back, after 1.5 s, and at least 40,000 must go to the new servers.
Those open their ports after 2 s, and for 1.5 s more their compilers take two cores from a survivor on the same machine. 2,000 joins each then take a second, and the stragglers another: 5.5 s at best.
Some lose 3 s more, because their first listeners report the cold sender's delay as a full network.

Not tried: letting a listener with this cell's receipt sit above the seats, as a takeover may, which would let the survivors finish alone in about 3 s; and keeping spare servers warm.

## The full size

Every request for machines was granted at once: 234 with 1,768 cores, 256 with 2,048, and for the rooms 173 with 1,116. Starting takes two to three minutes of the seven or eight that a run takes, which makes about 240 core-hours.

| Run | Build | Result |
|---|---|---|
| 1 | 6cea987 | Void. To save machines, each played 14,300 listeners. A thread at half of its core has nothing left when that core is slow, and one host's tunnel never caught up after its listeners all asked for cover |
| 2 | 5041679 | Void: we gave the nodes 15 s to start, and mistimed the cut. The worst listener missed 23 of 1,107 frames, on a server that had started late. We did not find out why |
| 3 | 5041679, on the same machines | Passed |

Nothing in the relay broke from size alone. The margin is thin: 466 ms of 500, in a second with no fault.

## Rooms beside it

One run had 600,000 in the final and 140,000 in 10,000 rooms, where the scenario has 300,000. To fit what was left of the budget, cells had 24 servers, two to a machine of 6 cores.

It failed at the brokers. Five of their twelve machines also held a registry member, and four of those were over 90% busy, with datagrams up to 6 s in their trunks. Their rooms went to spares, and the spares filled in turn.
Around 80 s speech rose to 65,000 datagrams a second for each broker, just after one had been killed, and the final lost seconds of audio with the small rooms. From 117 s until the rejoin, gaps on clean links were at most 405 ms.

The machines were too small, but the relay has a part in it: a broker that is behind drops every room's frames alike, and the largest room cannot be given brokers of its own. That needs a run with 8 cores for each broker before any change.
