# A full registry ran out of heap at every start after a recovery

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** Three members with the documented heap of 548 MiB held 91,148 rooms. After `records recover`, the member with the draft died of `OutOfMemoryError` at every start, and the others had already set their records aside. A restore onto three empty members died twice before it came up.

**Cause.** Every use of a snapshot, a draft or a backup read the whole file into one array, and then copied its state into another: about 200 MB for each use. A leader did so once for each follower, at the same time, only to check the checksum. So did every restart of the log, as at a change of keys, beside the state that was already loaded.
[The earlier fix](restore-runs-out-of-heap.md) had only put two of those uses one after the other.

**Fix.** No stored archive is on the heap any more. A leader checks a snapshot as a stream. To load one, a member reads the file once into memory outside the heap, takes its state and entries as slices of that, and frees it when they have been applied. Encoding joins slices, and they are streamed to the disk or to another member. One copy is on the heap while a snapshot or a backup is made, or while another member's records are fetched. The format is unchanged.

**What failed first.** The files were mapped. A test of that fix saw deleted snapshots keep their space on the disk until the next full collection. And a disk that failed under a mapping would have ended the node with an `InternalError`. Streaming into the state has the same flaw, since a read can fail when the state is half replaced. Now a failing disk gives an `IOException` before the state is touched, and the member leaves its group and tries again.

**Cost.** While it loads a snapshot, a member needs the file's size in memory beside its heap: about 100 MB for a full registry with a catalog of 32 MiB. The copy that it reads for a recovery or a restore of its own records is freed only by the collector.

**Left.** In one of three real runs, a full member with the least heap died as it caught up after a pause. Its log was not kept, and that run's script had just been signalled, so the cause is not known. [The heap was the suspect](catch-up-fills-the-heap.md).

**Test.** `LargeRecordsTest`, which counts the bytes that each step allocates.
