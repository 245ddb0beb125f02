# A backup of a registry that was put back from an image replaced the good one

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** While `records status` asked for a restore, a periodic `records backup --overwrite` said "Saved". The file then had 1 of 21 rooms.

**Cause.** The leader refused a backup only while its state was [blank](backup-of-nothing.md), and not while it was behind the nodes.

**Fix.** Before the backup's barrier, the leader notes the highest catalog version that a broker or a member has had. If its own is lower after the barrier, it refuses, and the file is not touched.

**Rejected.** Going by what `records status` says, which comes a second late. Refusing whenever no broker is heard, which would leave a registry that runs alone without backups.

**Cost.** None.

**Left.** A registry that has heard no broker since it started cannot tell that it is behind, and nor can a directory.

**Test.** `RestoreTest.aRegistryThatWasPutBackFromAnImageGivesNoBackup`, and `norDoesOneThatHearsNoOtherNode`, which is expected to fail.
