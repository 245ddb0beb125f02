# A recovery rolled a running majority back

**Found by** a model-run test of the operator's tools.

**How it showed.** `records recover` on a member that had been down, and its start, lost 10 of 11 rooms.

**Cause.** The command looked only at its own folder's lock.

**Fix.** It asks the members, and is refused if one is at work. If it cannot reach them, the [order is withdrawn](late-restore-overwrites.md) when the member starts.

**Cost.** The command waits up to 5 s for hosts that are gone.

**Test.** `OperatorTest.aRecoveryBesideARunningMajorityReplacesNothing`, `MistakesTest.recordsAreNotReplacedBesideARunningGroupOrByAnotherClustersBackup`.
