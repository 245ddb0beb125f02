# A full registry ran out of heap at every start after a recovery

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** Three members with the documented heap of 548 MiB held 91,148 rooms. After `records recover`, the member with the draft died of `OutOfMemoryError` at every start, and the others had already set their records aside. A restore onto three empty members died twice before it came up.

**Cause.** Every use of a snapshot, a draft or a backup read the whole file into one array, and then copied its state into another: about 200 MB for each use. A leader did so once for each follower, at the same time, only to check the checksum. So did every restart of the log, as at a change of keys, beside the state that was already loaded.
[The earlier fix](restore-runs-out-of-heap.md) had only put two of those uses one after the other.

**Fix.** No stored archive is on the heap any more. Its file is mapped, and its state and entries are slices of that mapping. Encoding joins slices, and they are streamed to the disk or to another member. What remains is one copy of the bytes while a snapshot or a backup is made, or while another member's records are fetched. The format is unchanged.

Streams in place of a mapping would have needed an owner for each open file, since Ratis can swap the folder before the state's thread reads it.

**Cost.** A file is read through once before it is mapped, so that a failing disk gives an `IOException`. A deleted snapshot that was mapped keeps its space on the disk until the next full collection.

**Test.** `LargeRecordsTest`, which counts the bytes that each step allocates.
