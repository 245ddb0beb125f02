# A backup of a registry that was put back from an image replaced the good one

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** While `records status` asked for a restore, a periodic `records backup --overwrite` said "Saved". The file then had 1 of 21 rooms.

**Cause.** The leader refused a backup only while its state was [blank](backup-of-nothing.md), and not while it was behind the nodes.

**Fix.** Before the backup's barrier, the leader notes the highest catalog version that a broker or a member has had. If its own is lower after the barrier, it refuses, and the file is not touched.

**Rejected.** Going by what `records status` says, which comes a second late. Refusing whenever no broker is heard, which would leave a registry that runs alone without backups.

**Cost.** None.

**A registry that hears no broker** cannot tell that it is behind. It now gives a backup only with `--unconfirmed`.

**A directory** whose members were all put back gave a backup that lacked seated listeners, until its voice servers had reported to it. It now gives none until each server has had all its seats committed again, or a bridge has missed that server. So a directory that runs alone needs `--unconfirmed` too.
The assignments of listeners who had already left, which last for a minute, are lost with the disks. Having the servers remember the log's position would detect that, and was rejected: no later backup could have them either, and a minute later the directory would have forgotten them.

**Tests.** `RestoreTest.aRegistryThatWasPutBackFromAnImageGivesNoBackup`, `RecordsCommandTest.aRegistryThatHearsNoBroker…`, `DirectoryHistoryTest.aDirectoryThatWasPutBack…` and `DeafDirectoryTest.theBackupOfOne…`.
