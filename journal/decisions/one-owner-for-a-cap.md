# One owner for each seat of a cap

## The problem

[Shares](shares-of-a-cap.md) of `max_listeners` lived in the memory of the registry's leader, and seats in the memory of each directory's leader. So every pair of elections and cuts needed a rule of its own.
About 22 fixed bugs and nine known issues came from that, and in six of those issues a room exceeded its cap.

## The design

All that decides who may sit is now in a log, and only grows until it is fenced.

**Between cells: quotas in the catalog.** The registry commits them in the entry that creates the room. A quota only grows, or moves whole. So a cell with an old catalog can only admit too few, and no cell ever asks the registry for anything.

**A move has three committed steps.**

| Step | The old cell | Who gets the seats that moved | Ends |
|---|---|---|---|
| Leaving | Plays on, admits nobody, and marks its listeners' receipts | Marked receipts | When it is empty, or after 10 s. A lost cell skips it |
| Fencing | Brokers and bridges stop feeding its voice servers, which end the seats | Marked receipts | 1.4 s after both brokers have the version |
| Returning | Is silent | Any receipt of the old cell | When as many sit as before, or after 5 s |

The mark is signed by the server that has the seat, so it needs no directory, no clock and no message between cells. It goes in the high bits of the receipt's date, which released apps carry and never read.
The verdict that a cell is lost can be wrong. That costs a move, and never the cap.

**Within a cell: count assignments.** They are committed, so a new leader knows that a room is full before any server has reported. One is forgotten when every server has been known to be without its listener for 2 s.

**A ticket proves a seat only for those 2 s.** An older one opens a session once the directory has confirmed it, or at a server that still claims the seat. With no answer it is refused as lapsed, and a seated listener then fetches a fresh one, as released apps already do.
A server that has lacked both its directory and its audio plays no capped room until its seats are confirmed.

## Options

Only the chosen one was built. The others were argued.

| Option | Why not |
|---|---|
| One home cell, and a move is only a fence | A drain of one cell of a capped final would silence 170,000 listeners at once. And those who wait with old receipts would take the movers' seats, which a test already forbade. The mark mends both in about 40 lines |
| Free a seat when its ticket expires | A vanished listener would hold its seat for five minutes |
| Tickets of a few seconds in capped rooms | A signature for each listener every 2 s, since a renewal carries a receipt too |
| Refuse every old ticket, and ask nobody | Three lines, but the spare would never open, and each new standby would cost a refusal and a renewal |
| Equal quotas for every cap | A party of eight would sit in six cells |
| Brokers feed only the owners | A recorder may be in another cell. So a bridge without a quota is fed once its catalog is new enough, and then feeds only recorders |

## What failed

- **Giving a cell that is being left a quota again.** We had argued that its own count made that safe. Seed 56 of `drill fuzz --caps` left it nine listeners and a quota of three. A cell now gets seats only after the fence, and not while it lists any of the room's listeners. Demanding its word that it has none kept a drain from a cell with one cut-off server.
- **Putting out a surplus was not enough.** In the same seed those listeners came straight back, since their assignments stood. An assignment now proves no seat while the quota is full of others.
- **Three more ways past the cap,** each for a few frames, in the next 35 seeds. A standby outlived the seat of a server that had died, so such seats are now held for a whole lease (123). A cell that got the room back still had old assignments, which let former listeners in beside the movers (127). A bridge that woke up gave its voice servers the same moment to catch up that brokers give bridges (134).
- **A new leader freed nothing until the first join,** since it learnt of caps only from reports. It now looks through its rooms.
- **Leaving a room in a cell with a dead directory** locked its newcomers out while other cells were well. A room's only quota now moves. A room with several stays, since its newcomers have somewhere to go.

## Results

- 14 tests of known issues now pass. The product lost 1,725 lines and gained 1,451, so it is less simple than was hoped: moves with no gap, and tickets, took much of what the shares gave back.
- `drill fuzz --caps` passed seeds 100 to 499, which had 4,000 faults, once the three bugs above were mended. It then passed seeds 1,000 to 1,499 too.
- On nine real nodes, on two busy cores, 16 listeners on the SDK of 0.5.0 wanted a room for 8. No frame was played by more than 8, and the same 8 kept their seats. A drain of their cell cost no gap. When the next cell was killed they heard again after 4.4 to 5.1 s. That was one run.
- In the simulation 3,300 who all preferred one of three cells filled a room for 3,000 in a second. All 3,000 kept their seats through a drain, which took 4 s, and through the death of a cell, which took 6 s.
- A million has only been planned, in `QuotaPlanTest`. No capped room was run at that size.

## What it costs

- A small room has one cell, so some listeners are farther from their server. While that cell is sold out by other rooms, it takes no newcomers.
- A cell that comes back gets a quota only from the next move, or from seats that fitted nowhere.
- While a quota moves, its seats are closed to newcomers: for about 4 s, or 17 s if the old cell's directory is silent.
- While a directory cannot account for a server, it frees no seat. A room with no other cell then fills up with visitors who have left, which is still a known issue. A goodbye does not say whether its listener has gone to that server.
