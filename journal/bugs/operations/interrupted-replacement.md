# An interrupted replacement of a member led only to a recovery

**Found by** a model-run test of the runbooks, on real processes.

**How it showed.** After a power cut the old member could not start, since its file no longer listed it. `records stop-waiting` then failed after two minutes, though the registry had a leader.

**Cause.** The runbook changed the old member's file too soon. The command waited for the newcomer, which cannot catch up before `set-members`.

**Fix.** The command waits only for the log's members. The runbook leaves the old member's host until last, and names `stop-waiting` for one that cannot start.

**Cost.** None.

**Test.** `StopWaitingTest`.
