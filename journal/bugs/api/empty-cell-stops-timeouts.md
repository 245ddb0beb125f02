# A cell with no nodes kept every room from timing out

**Found by** reading, in a model-run test of the registry.

**How it showed.** Once a weight had been set for a cell that had no nodes yet, no room ended by its `empty_timeout_s`.

**Cause.** The registry waited for every cell of the catalog to prove its counts. That also kept rooms' totals from being `complete`.

**Fix.** It waits only for cells that have a voice server or a directory.

**Cost.** None.

**Test.** `RoomLimitsTest.aCellThatHasNoNodesYetKeepsNoRoomOpen`.
