# Cells that were removed after the backup stop every floor after a restore (open)

**Found by** a model-run test of [an earlier fix](removed-cells-freeze-floors.md), on real processes. The bug is older than that fix.

**How it showed.** Three cells were backed up. Two were then removed and stopped, but left in `cluster.toml`. After a restore the slots stayed vacant, grants got `barrier_pending`, and `remove-cell` got 409, in two runs of two.
The status showed the cells as down, and the 409 named the remedy.

**Cause.** `ClusterRules.noteRemoved` skips a cell that the backup has, so its bridges keep the votes that they have there.

**What helps.** Take the cells out of the file before the restore, or afterwards and [recover](../../../docs/storage.md#recover).

**Fix.** None yet, and none was tried. To drop those votes would be wrong if the replaced records are an old image, and the cells were added again before the backup.

**Tests.** `RecoveryTest.waitsForNoCellThatWasRemovedSinceTheBackup`, which is expected to fail.
