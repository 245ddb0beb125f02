# A full registry could not restore its own backup

**Found by** a model-run test of the runbooks, on real processes.

**How it showed.** With 520 MiB of heap and a backup of 90 MB, the member ran out of memory at every start.

**Cause.** It held its state, the backup, its own snapshot, a second state and a copy of that snapshot's bytes, all at once.

**Fix.** The backup stays on disk until the replaced records have been read and let go. Snapshots are loaded a row at a time.

**Cost.** The order's file is read twice.

**Test.** `TaggedSnapshotTest.readsOneRowAtATime`. The whole case, with 91,155 rooms, was run again on real processes.
