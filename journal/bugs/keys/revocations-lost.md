# Revocations that ran at the same time overwrote each other

**Found by** a model-run test of the operator's tools.

**How it showed.** Four `keys revoke` all exited 0, and a revoked node stayed up.

**Cause.** Each read `cluster.history` and wrote it anew.

**Fix.** The key commands hold a lock on the folder's `.lock`.

**Cost.** None.

**Test.** `KeysCommandTest.waitsForAnotherCommandAndKeepsItsRevocation`.
