# Removed cells that the cluster file still listed stopped every floor after a restore or a recovery

**Found by** a model-run test of [an earlier fix](restore-forgets-newer-voters.md), which caused it, on real processes.

**How it showed.** Two of three cells were removed and stopped, but left in `cluster.toml`. After a restore or a recovery, the slots stayed vacant and every grant got `barrier_pending`.

**Cause.** The barriers waited for the bridges of every cell in the file, in case lost records had given them votes.

**Fix.** The records keep the names of cells that were removed and not added again. A restore carries them over from the records that it replaces, and those cells' bridges are not waited for.

**Cost.** One more list at the end of a snapshot, and one more kind of command in the log. Older snapshots lack the list, so removals from before them are not known.
If a removed cell is added again and the records of that are lost, the barrier does not wait for it, as before the earlier fix.

**Still open.** A cell that is in the file but was never added looks like one whose records were lost, so it is still waited for. Not to wait would bring back two speakers, which is worse.
So is [a removed cell that the backup has](removed-cells-in-the-backup.md).

**Tests.** `RecoveryTest.waitsForNoRemovedCellThatTheFileStillLists`, `waitsForACellThatWasRemovedAndAddedAgain`, and `waitsForNoCellThatIsOnlyPlanned`, which is expected to fail.
