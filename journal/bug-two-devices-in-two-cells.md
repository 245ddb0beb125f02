# One participant hears in two cells, and is counted twice (open)

**Found by** a reading of the manual's own limits.

**How it shows.** A second device that joins another cell does not replace the first. Both hear, the list has the newer, and the count has both.

**Cause.** Cells never talk to each other, and the registry hears of no join.

**Why it is open.** No fix was built. The registry would have to follow every cell's joins, and pass each to the other cells. One cell's word could then end listeners in all the others, which is what cells exist to prevent:
a receipt is signed by the cell that makes it, so it proves nothing here. Passing on the participant's token, for the other cell to check, would not show that the join is a new one.
Presence no longer suffers from it: see [that entry](bug-presence-drops-listeners.md).

**Test.** `AssignmentTest.replacesADeviceInAnotherCell`, which is expected to fail.
