# A backup of a registry that had lost its records replaced the good one

**Found by** a model-run test of the records' tools, on real processes.

**How it showed.** While a wiped registry waited for a restore, a periodic `records backup --overwrite` said "Saved", and the file then held nothing.

**Cause.** The wait holds back the registry's commands, but a backup goes straight to the log.

**Fix.** The leader refuses a backup while its state is blank, and the file is not touched.

**Cost.** None. `records status` still succeeds meanwhile, since the group is in order; the leader's `/readyz` fails.

**Test.** `BackupTest.aGroupWithNoRecordsGivesNoBackup`.
