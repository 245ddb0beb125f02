# An unforced drain counted seats that a room could not use

**Found by** two model-run tests, of the registry and of the runbooks.

**How it showed.** A drain was accepted, and cut off 40 of a room's 60 listeners, while a cell outside the room's was empty.

**Cause.** It compared the cluster's listeners with the cluster's seats, and overlooked listeners who still sat in a cell that their room no longer had.

**Fix.** For each set of cells that a room with listeners there has, the listeners who must move and can go nowhere else must fit its free seats.

**Cost.** A drain counts the rooms' listeners whenever any room is assigned to cells.

**Test.** `DrainRefusalTest.countsNoSeatsInCellsThatARoomMayNotUse` and `keepsACellWhoseListenersHaveBeenAssignedToADeadOne`.
