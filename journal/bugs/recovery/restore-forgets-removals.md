# A restore let removed participants back in, and took any one cell's word for others

**Found by** the project's own notes, and confirmed by a model-run test of the operator's tools.

**How it showed.** With every node stopped, a participant who was removed after the backup joined again. For ten minutes after a restore, one cell could shut anybody out of all.

**Cause.** Only running nodes handed removals back, and the registry cannot check a cell's report.

**Fix.** The longest log that a restore replaces is replayed into a blank state, and its removals go into the new history's first snapshot. A report needs a broker, two cells, a cluster's only cell, or the removal's seal.

**The seal** was first rejected, since members change keys at different moments and their states would differ. The leader now makes it and logs it with the call, so to the others it is only data.

**Cost.** For a moment the member holds a second copy of the state. A removal takes 8 bytes more, under new tags in the log and the catalog. One without a good seal still needs two cells.

**Test.** `RestoreTest.opensNoMicrophoneAndLetsNobodyBackIn`, `RegistryStateTest.carriesRemovalsOverARestoreIntoTheSameRoomOrAnEarlierOfItsName`, `LostRemovalsTest`, `RecoveryTest.takesARemovalBackFromTheOneCellThatKnowsIt`.
