# A listener is listed for some seconds in a cell that it gave up joining

**Found by** a model-written checker of a record of clients' requests, on real processes, in one run of two.

**How it showed.** After a cut of one cell, and after a pause of a cell's bridges, lists showed listeners at a server of another cell, while they heard from their own. There were 28 such entries. For the listener that was followed, it lasted about 3 s.

**Cause.** A listener with no feed asks another cell, and gives that join up when its feed returns. If its goodbye does not arrive, that cell lists it until the seat's lease runs out, and lists prefer the higher generation.
The simulation shows the same with the goodbye lost, and nothing with it delivered.

**Fix.** None, and no code was tried, for lack of time. A first join to a cell is [settled at once](refused-join-ends-a-session.md), so its directory does not know whether it was taken up. To know would add a commit to every join.

**Tests.** `CalledOffMoveTest.andMeanwhile` is expected to fail. Its other test holds the error to 5 s.

**Closed** by the changes of 0.4.0. `CalledOffMoveTest.theyAreListedWhereTheyHearWhileTheOtherCellStillHoldsTheirJoins` passes, and is no longer marked.
