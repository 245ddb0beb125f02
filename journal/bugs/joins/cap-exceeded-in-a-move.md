# A full room that moved to one other cell got twice its cap

**Found by** a model-run test of the core on real processes. 20d58d71 held under the same cut.

**How it showed.** A room for 4 with 8 waiting was assigned to another cell, to which the registry then gave no answer for half a second. Those who waited filled that cell, the listeners were refused there and stayed behind, and 8 heard for good.

**Cause.** A room of one cell admitted up to its cap whenever the registry was slow, though its former cell still had listeners.
A simulated test then showed a second way. The registry's new leader took a cell to hold nothing in a room that had left it, until that cell said otherwise.

**Fix.** Every member of a directory notes the capped rooms that are assigned to its cell alone (`ArrivingRooms`). Such a room stays within its share, and the cell asks for the rest until it has the whole cap. So does a room that the directory's own catalog still has in other cells.
A new leader waits to hear from every cell about every older room, unless the cell is silent and the room is not its own.

**Cost.** A room that is assigned to a cell which cannot reach the registry takes nobody there beyond its share until it can. While a room arrives, its cell asks four times a second. After an election, a share can take up to 2 s longer to grow.

**What is left.** A directory knows nothing of a move if all its members have restarted since, or if it was cut from the registry while the room was made and moved, or left and came back. A model-run test showed the last on real processes, where 20d58d71 fails too. Nor does a new leader count a former cell that stays silent for 2 s.

**Tests.** `CapThroughFaultsTest.thoseWhoWaitDoNotFill…` and `norWhileTheRegistryElects` fail without the fix. `butOnceItHasMoved…` guards the other side, and the two `norIfThatCellWasCutOff…` are expected to fail.
So are `norIfThatCellsWholeDirectoryRestarts…` and `norIfANewLeader…`, in which 8 hear in a room for 4. The first holds its cap without either the restart or the cut from the registry, and the second without the election.
On real processes, with the registry's leader paused, three rooms of three held their cap and all their listeners moved.

**Since then,** [quotas with one owner](../../decisions/one-owner-for-a-cap.md) have replaced the shares. That ended the cases that were left open here, and their tests pass.
