# Restoring the wrong backup, and then the right one, let removed participants back in

**Found by** a model's reading of the restore code, and then shown on real processes.

**How it showed.** A participant who was removed after both backups joined again, whether the registry's disk or the running nodes had known of the removal.

**Cause.** A removal was carried only into a room that the restored catalog had. The wrong backup lacked the room, so every copy dropped it.

**Fix.** `StrayRemovals` keeps those that find no room, or only an earlier one of its name, and offers them to each later catalog. The registry has them in its state, and every other role in memory.

**Rejected.** Reading `set-aside`. It is on one member's disk, which a restore is often for the loss of.

**Cost.** Up to 5 MiB in each role, and one more list in the registry's snapshot. Beyond that, about 70,000 short names, the oldest go.

**Tests.** `RecoveryTest.carriesRemovalsOverARestoreOfTheWrongBackupIntoTheRightOne`, `takesARemovalBackThoughTheWrongBackupWasRestoredFirst`.
