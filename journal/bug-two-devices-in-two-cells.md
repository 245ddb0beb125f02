# One participant hears in two cells, and is counted twice (open)

**Found by** a reading of the manual's own limits.

**How it shows.** A second device that joins another cell does not replace the first. Both hear, the list has the newer, and the count has both.

**Cause.** Cells never talk to each other, and the registry hears of no join.

**Why it is open.** No fix was built. None can be whole: two cells that reach neither each other nor the registry must both go on taking joins, so each may seat the participant. These would end the older seat later:

| Way | Why not |
|---|---|
| The registry follows every cell's joins, and tells the cell with the older seat | `REPLACED` is final, so one cell's word could end every listener of the others, which is what cells exist to prevent. A receipt is signed by the cell that makes it, and proves nothing here |
| The same, with the newer join's token as proof | That gives a cell no power that it lacks today. But a seat would have to keep its token, of up to 880 bytes beside a budget of 1 KiB, and loses it in any failover. The older seat must also get 10 s, in case the newer was given up. So it mends some cases, late, and puts 1.2 million joins through the registry's thread |
| The newer device shows its token to the other cells | Six checks for each join, and no stock WHEP player would |
| Each participant has a home cell | A door does not know who asks, and a preferred, full or failed cell overrides it |

A backend that must have one device can [remove the participant](../docs/tokens.md#how-long-access-lasts), which ends both.
Presence no longer suffers from it: see [that entry](bug-presence-drops-listeners.md). Nor does a look-up from [a wrong clock](bug-clocks-order-joins-wrongly.md).

**Test.** `AssignmentTest.replacesADeviceInAnotherCell`, which is expected to fail.
