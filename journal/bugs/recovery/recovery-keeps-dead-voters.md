# On two hosts, the recovery's runbook took every room off the air for good

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** After one host was lost and replaced, its bridge could not be removed, and every grant got `barrier_pending`.

**Cause.** A restore took the votes of bridges that the cluster file lacks, but a recovery did not. The lane's only voter and its broker were both gone, so nobody could confirm a change.

**Fix.** A recovery does the same.

**Cost.** As for a restore, a bridge that is left out of the file must be down.

**Test.** `RestoreTest.aRecoveryTakesTheVoteOfABridgeThatHasLeftTheClusterFile`.
