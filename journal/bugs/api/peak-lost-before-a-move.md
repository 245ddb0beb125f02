# A room's totals lost its peak, and still said `complete`

**Found by** a model-run test of the core. It came with [the fix for a doubled peak](peak-doubles-in-a-move.md).

**How it showed.** Thirty listened in two cells and left, and the room was assigned to one cell. Its peak was given as 15.

**Cause.** The sums of the last 5 to 10 s were thrown away whenever a cell began to be left.

**Fix.** They are kept at a drain or an assignment, before which nobody has moved. When a cell fails they are still thrown away, and the totals are not `complete` unless the room reaches that sum again.

**Cost.** None.

**Test.** `RoomLimitsTest.aPeakJustBeforeACellIsLeftIsKeptOrOwnedUpTo`.
