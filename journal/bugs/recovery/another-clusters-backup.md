# A restore took another cluster's backup

**Found by** a model-run test of the operator's tools.

**How it showed.** The running nodes took a staging cluster's catalog, and forgot their removals.

**Cause.** A backup named only its group, which is `registry` everywhere.

**Fix.** It also holds its cluster's public key and its time. Another key needs `--other-keys`. Backups of format 1 have neither, and the command says so.

**Cost.** Stored format 2.

**Test.** `MistakesTest.recordsAreNotReplacedBesideARunningGroupOrByAnotherClustersBackup`.
