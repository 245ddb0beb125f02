# A restore let removed participants back in, and took any one cell's word for others

**Found by** the project's own notes, and confirmed by a model-run test of the operator's tools.

**How it showed.** With every node stopped, a participant who was removed after the backup joined again. For ten minutes after a restore, one cell could shut anybody out of all.

**Cause.** Only running nodes handed removals back, and the registry cannot check a cell's report.

**Fix.** The longest log that a restore replaces is replayed into a blank state, and its removals go into the new history's first snapshot. A report needs a broker, two cells, or a cluster's only cell.

**Tried or rejected.** A seal on each removal would let one cell prove it, but would make the replicated state depend on keys that members change at different moments.

**Cost.** For a moment the member holds a second copy of the state. If one cell of several is all that knows of a removal, it holds in that cell alone.

**Test.** `RestoreTest.opensNoMicrophoneAndLetsNobodyBackIn`, `RegistryStateTest.carriesRemovalsOverARestoreIntoTheSameRoomOrAnEarlierOfItsName`, `LostRemovalsTest`.
