# A room's brokers follow its people

Figures are from the simulation, unless they say otherwise.

## The problem

A room with no `region` got the pair of brokers that suited speakers anywhere, and kept it. [Small rooms in four far regions](../bugs/floor/placement-ignores-distance.md) lost audio with no fault.
On real machines a final whose caster was in Europe got brokers in America and Asia, and its European listeners heard it after 244 ms.
The only way to move a room was to depose two slots. Taking that final to its spares deposed six healthy brokers, each with 3,000 rooms.

## Where people are

| Option | Why, or why not |
|---|---|
| From the two brokers' round trips to the speaker | It needs no change of the apps. But regions that are equally far look alike, and a wrong guess would be made again after each move. Not built |
| Assume that speakers are where listeners are | It would take a broker away from a caster whose `region` was right. Not built |
| **The speaker names the cell whose door answered quickest** | Far speakers already timed the doors, for the time of day. An edge's node gives its region. A room with an older app stays where it is |

Brokers know the listeners' cells from the subscriptions. Only a room with a detour is reported, so a night of rooms with a `region` sends nothing. A main room is always reported, with every cell as its audience, so that it is in place before its crowd.

## How a room moves

| Option | Result |
|---|---|
| Depose two slots | It stops a lane for thousands of rooms. Deleted |
| [A barrier between the two brokers](rooms-follow-people.patch), as for a slot | Safe, and the other lane carries the room. But a room moves because its lanes are too long: the worst gaps were 694, 720 and 1,337 ms, where rooms that stayed had 107, 151 and 192 |
| **The two brokers overlap, under one epoch** | 203, 206 and 324 ms. With the final rule for where to go, 318, 206 and 724 |

I had taken for granted that a new broker needs a barrier. It does because the old one is fenced, and here nobody is: both carry the same holder, as two lanes do. Three things remain.

- Listeners drop a lower epoch, and a higher one would make the overlap a violation. So the room keeps the difference between the two slots' epochs. A later broker of either slot waits until the move is over.
- Two brokers of one lane could give two sources the same base. So the new one starts only when the old one has confirmed the move, and numbers no more.
- The old broker may not know of the move. So the room's fences list its slot too, until its last frames have expired. Under a notice it stops at once, and so needs no promise.

Each of the three steps ends with an ordinary barrier on the old slot, so a move has no timer, and a new leader needs to know nothing. A hand-off first took that broker's lease as its deadline whenever the two promises came before its answer, and so lasted 1.45 s. It now waits up to 0.6 s for the answer.
A recorded room has no overlap, since one broker answers for each lane. It lacks that lane for about two round trips.

## When

Pairs are ranked by four paths: the longest from those on air, the longest from any speaker to any cell, the mean, and the longest with one lane lost. The first two count only beyond 125 ms.
A room moves one lane if that comes earlier in this order and gains 20 ms. So it comes to rest unless its people change, and follows the holder only if no pair suits all of its speakers.

The second path first counted only the cells that had listeners. Rooms then moved to their first listener, and back a second later, and one that joined in between lost 858 ms.

## What it gains

Thirty rooms have speakers in three of four regions, and phones in all. The limits are 99% for the worst listener, and 250 ms. Seeds 5, 6 and 7:

| Brokers | | Moves | Worst listener, % | p99, ms |
|---|---|---|---|---|
| One lane in each region | Staying | 0 | 87.1, 82.3, 76.5 | 259, 261, 261 |
| | Following | 30 | 94.8, 97.3, 95.0 | 239, 239, 241 |
| Both lanes in each | Either | 0 | 99.5, 99.7, 99.6 | 238, 238, 240 |

**With one lane in each region the scenario still fails.** Half of the rooms make two moves in their first three seconds. I take the loss, and one gap of 724 ms, to fall before they arrive, but did not trace it.

In a night of 500 rooms, the final's p99 in Europe fell from 209 to 163 ms. With no fault, its longest silence at a hand-off fell from 607 to 521 ms.

`drill fuzz --moves` found no violation in 210 schedules, nor in 60 with `--harsh`, where few rooms move. A move is not in `tools/model`.

## Other deposals on real machines

The same run deposed five more brokers for a late promise, one of them 35 ms after its last answer. Their hosts were short of CPU, and each successor got 3,000 rooms to dial. A broker that has made any promise in the last 0.6 s now has 5 s.
Six brokers lost their slots for starting 6 s after the registry. One that has never answered, and has no rooms, now has 30 s.

The next run deposed four healthy brokers after one crash. A hand-off had the dead one deposed at 0.61 s, before the bridges had called it gone, so the spare beside it was passed over for carrying the final. Its slot went to Brazil, whose other lane then moved to Europe, and 3,000 European rooms had a p99 of 243 ms for the rest of the night.
The choice now waits for the bridges, within the barrier, and puts the region before an idle spare. An empty main slot no longer counts as load.
In that run the loss of the caster's region silenced the final for 1.4 s in two of the three other regions. Its lane in the third was heard there throughout, so I take it that the way round was too long. That is not mended.
A small night in the simulation then showed the main slot leaving at once for an idle spare in another region. It now waits for one in its own.
