# Each cell holds a share of a room's cap

[Quotas](one-owner-for-a-cap.md) have since replaced all of this.

**Problem.** Cells went by [the registry's last sum](rooms-that-clean-up.md#the-cap) of a capped room. In the simulation a room for four got eight when one cell was cut from the registry, and when listeners came back from a dropout after their seats had gone to another cell. A sudden crowd was held only by a guess.

| Option | Why not |
|---|---|
| Keep counting a silent cell | Mends the cut alone. A sum is always old, so two cells can still give away one seat |
| Admit, and put the excess out later | Ends joins that were acknowledged |
| Ask the registry for each join | Every join waits, and none gets in while the registry is away |
| Keep the shares in the registry's log | A command for each change, to spare a new leader one round of questions |
| Shares in the leader's memory, recalled when short | Chosen |

Only the last was built.

## The rules

- A cell fills and refills its share unasked. When a room is made or assigned, each of its cells gets an equal share.
- A cell that needs more asks, and the join waits. The directory rules it *pending*, and the server reports it again, so other rooms' joins do not wait behind it.
- If too few seats are left, the registry recalls the other cells' empty ones. The room is full once all have answered, or have been silent for 2 s. For 10 s after that, no cell gets spare seats.
- A mover is somebody who sits in a cell that is drained, unfed or no longer the room's. That cell confirms it by name, through the registry; if its directory is silent, a receipt is enough. A mover goes before newcomers, and gets a second seat. That cell's share is then recalled. The first version left this out, and a cell that got its feed back filled those seats again: 8 in a room for 6.
- A room of one cell goes ahead without a share if the registry is slow, [unless it is still arriving](../bugs/joins/cap-exceeded-in-a-move.md).
- A new leader takes each cell to hold all seats of every older room, until that cell has stated its shares. Both sides go through their logs to begin a session, so a replaced leader neither gives nor gives back seats.
- A cell [keeps its shares in its directory's log](../bugs/joins/share-lost-in-an-election.md), and gives seats back only once that has let go of them. A new leader starts from there, unless it has seen the cell without audio since it last saw a leader.
- A leader that lacks some server's seats [counts every assignment as a listener](../bugs/joins/one-server-closes-capped-rooms.md).
- A silent cell keeps its shares. It loses them after 10 s if the brokers' census has none of its servers, or [it has been emptied](../bugs/joins/emptied-cell-keeps-its-share.md). A cell that has neither the registry nor a feed gives them up itself. When it is back, [it puts out those whose seats were taken](../bugs/joins/cap-exceeded-after-faults.md).

A model-run test of the first version found two faults. A new leader answered a cell before it knew the others, and so cut its share to 0; a share now shrinks only for seats that others are known to hold. And a failover under a new directory leader had to ask for a share, and could be refused. `RoomLimitsTest.cellsKeepTheirShares…` covers both. It also found that a drained cell with no directory lost its listeners, since nobody could confirm them.

## Tickets

A ticket seats its holder at once, so it is listed *on trial* until there is a ruling. Each claim says whether a leader has admitted it, or its listener had kept a standby there, or it is new. The first two kinds are not refused, unless this leader saw a standby's seat freed, or [has had every report and holds no such seat](../bugs/joins/split-server-doubles-a-cap.md). A new one waits until those are in. It puts nobody out for the sake of seats that are only in doubt. The same rule keeps a cell within its seats.

## Cost

- A join beyond its cell's share waits a round trip to the registry. One that needs a recall waits two, and up to 100 ms more. In return a party of 8 fills a room for 8 within a second with no refusal, which it did not before.
- With the registry away, a room of several cells takes newcomers only within its shares. A cell whose whole directory restarts meanwhile takes none. A fixed least share for each cell would mend that, but a player that cannot change cells would then be refused, with no fault, by a room that has seats.
  The restarted directory could trust its log on its servers' word that they have had audio throughout. That can exceed the cap: an idle server says so even when it is cut off, and old disks hold shares that were given back since.
- If the registry changes its leader while a fed cell's directory is silent, no share of that cell's rooms grows until it answers.
- A full room refuses a listener who changes cells for any other reason, such as `moveTo`, until it has left its old seat.
- Each directory asks the registry's members every 600 ms. Each new leader on either side costs one empty entry in each log. A claim is a byte longer.

## What is left

- While a cell has no directory, a ticket cannot be told from a failover, so its holder hears until there is one. So it does while the cell's share is unknown.
  Servers could turn back every ticket whose seat they saw freed, but they do not know whether the room is full, and would shut listeners out of one that is nearly empty.
  A directory could end those tickets as the room fills, but a listener whose token has expired could then not return even to a free seat. Neither was built.
- A cell that is drained with no directory cannot say who its listeners are. Somebody who waits with an old receipt then passes for a mover, and can take a true mover's seat.
  Only that cell's servers know, and no other cell has a link to them. The registry could remember who was waiting, but would then refuse a mover who had got in just before the directory died.
- Stock WHEP players stay in a cell that their room was assigned away from. While it has no directory, they are not counted against the cap.
- A cell with an idle server [does not notice that it was taken for dead](../bugs/joins/idle-cell-keeps-its-share.md).
