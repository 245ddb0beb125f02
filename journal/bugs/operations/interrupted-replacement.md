# An interrupted replacement of a member led only to a recovery

**Found by** a model-run test of the runbooks, on real processes.

**How it showed.** After a power cut the old member could not start, since its file no longer listed it. `records stop-waiting` then failed after two minutes, though the registry had a leader.

**Cause.** The runbook changed the old member's file too soon. The command waited for the newcomer, which cannot catch up before `set-members`.

**Fix.** The command waits only for the log's members. At first the runbook only told the operator to leave the old member's host until last, which is easy to miss where hosts run several nodes. Now a member keeps the last cluster file that listed it, and starts with that if the present one does not. It is then as if it had never stopped, since a running node outlives being dropped too.

**Cost.** Taking a member out of the file no longer keeps it from starting. `cluster remove-node` still shuts it out.

**Test.** `StopWaitingTest`, and `PublicFilesTest.aMemberThatTheFileHasDropped…`.
