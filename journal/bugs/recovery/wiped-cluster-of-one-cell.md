# A wiped cluster of one cell was founded anew

**Found by** a model-run test of the runbooks, on real processes.

**How it showed.** With its only cell paused, `cluster found` succeeded on wiped disks. The old speaker came back in a room that the registry did not know.

**Cause.** Founding used the rule for a member that restarts, which excuses one silent cell.

**Fix.** Founding needs at least half of the cells to follow at that moment, and says which are silent.

**Cost.** A cluster of one cell must have started its directory before it is founded.

**Test.** `EnrolmentTest.aClusterOfOneCellIsNotFoundedWhileThatCellIsSilent`.
