# Cells that were removed after the backup stop every floor after a restore

**Found by** a model-run test of [an earlier fix](removed-cells-freeze-floors.md), on real processes. The bug is older than that fix.

**How it showed.** Three cells were backed up. Two were then removed and stopped, but left in `cluster.toml`. After a restore the slots stayed vacant, grants got `barrier_pending`, and `remove-cell` got 409, in two runs of two.
The status showed the cells as down, and the 409 named the remedy.

**Cause.** `ClusterRules.noteRemoved` skipped a cell that the backup had, so its bridges kept the votes that they had there.

**Fix.** A restore now waits for every broker, and for no cell. Dropping those cells' votes was rejected: it is wrong if the replaced records are an old image.

**Test.** `RecoveryTest.grantsAFloorOnceEveryBrokerHas…`, in its case `CELLS_REMOVED`.
