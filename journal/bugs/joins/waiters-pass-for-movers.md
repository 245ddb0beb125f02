# Listeners who waited with old receipts took the seats of those who had to move

**Found by** a model-run test of the core.

**How it showed.** A full room was assigned to another cell. People who had lost their seats earlier got in there first, so the room was over its cap, and a drain of the old cell then cut 8 of 24 off.

**Cause.** Any join with a receipt was taken for a mover's. A receipt outlasts its seat by minutes.

**Fix.** Before such a join gets a second seat, the cell that is being left [confirms by name](../../decisions/shares-of-a-cap.md) that it has the first. Renewing movers' receipts and going by their age was rejected, since it would need every kind of client to take a renewal unasked.

**Cost.** A mover in a full room waits two more round trips, and hears its old server meanwhile. Anybody else with a receipt is refused after 0.7 s, and not at once. When a cell has failed, its listeners still compete with such people, within the cap.

**Test.** `RoomLimitsTest.thoseWhoWaitWithOldReceiptsDoNotPassForMovers`.
