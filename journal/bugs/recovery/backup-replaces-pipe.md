# A backup to a pipe replaced the pipe

**Found by** a model-run test of the operator's tools.

**How it showed.** The command said "Saved", and the reader got nothing. A symbolic link was replaced too.

**Cause.** It renamed a file over whatever the path named.

**Fix.** A pipe or a device is written to. A link is followed, and a file keeps its permissions.

**Cost.** None.

**Test.** `MistakesTest.aBackupGoesThroughAPipeOrALinkAndLeavesItInPlace`.
