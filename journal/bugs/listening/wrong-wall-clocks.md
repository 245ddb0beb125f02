# Wrong wall clocks, and the dating of frames

We attacked [the dating by wall clocks](../../decisions/age-with-wall-clocks.md) in the simulation, with regions 220 ms apart. `ClockFaultsTest` has each case.

| Fault | What happened | Cause | Fix |
|---|---|---|---|
| The far broker's clock is 50 ms or 5 s off, or the speaker's cell is 5 s off, or the speaker cannot ask the time | A phone at 200 ms heard nothing for about 3 s, until it left its cell | That lane lost its credit, and its copy won the merge | The merge waits for the better-dated copy. The phone plays 250 of 250, where it played 126 to 143 |
| One cell's clocks are 50 or 100 ms ahead, and the speaker's uplink is slow | Frames were played late in another cell, with no distance between regions | The cell's nodes vouch for each other, and their time earned credit for the speaker's own link | The speaker tells its round trip to the door, and that much earns no credit |
| A broker's clock steps by 100 ms, on a lopsided route | Frames were played 412 ms old | Its new time was credited before its neighbours had voted on it | A host notices the step by its monotonic clock, and distrusts itself until they have |

## What we did not do

- The merge could give the first copy the other lane's date, with no wait. But each broker promises the barrier when its own copies expire, and a later date would break that.
- A host could distrust itself on a tied vote. Then one wrong cell could take the credit from a broker that has no other near neighbour.

## The fence's margins

On a route that takes 300 ms one way and nothing back, the former speaker's last frame came this long before the successor's first:

| One region's clocks are ahead by | -20 ms | 20 ms | 40 ms | 150 ms | 5 s |
|---|---|---|---|---|---|
| Margin | 80 ms | 60 ms | 40 ms | -80 ms | 80 ms |

Players stop 20 ms early and the barrier waits 20 ms more, so the two margins add up. A skew of 150 ms is one that this route hides, and [the barrier now waits that out](../floor/fence-rests-on-wall-clocks.md).
Since the merge now prefers the copy that looks younger, it also prefers such a lane.
