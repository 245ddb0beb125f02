# A directory's new leader put seated listeners out of capped rooms

**Found by** a model-run test of the core under faults, in two forms. Both came with [the fix for dropouts](cap-exceeded-after-a-dropout.md).

**How it showed.** The leader died as a listener came back to a full room. In 3 rooms of 8, somebody who had never left was shut out in its place.
And when a cut of the leader's host healed, its listeners lost their seats in half-empty rooms, with gaps of 650 to 720 ms.

**Cause.** The new leader refused whichever claim it learnt last. It also counted everybody who had left in the last minute as a seat in doubt, even against those who heard.

**Fix.** [A claim says what standing it has](../../decisions/shares-of-a-cap.md#tickets). One that was admitted is never refused, and seats in doubt hold up only newcomers.

**Cost.** Newcomers to such a room can still be refused while the cut lasts.

**Test.** `RoomLimitsTest.aNewLeaderPutsNobodyOut…` and `thoseWhoHaveLeftCostNobodyASeat…`.
