# A recovery of five members with two survivors never ended

**Found by** a model-run test of the operator's tools.

**How it showed.** Three empty members and the second survivor's used disk counted as a lost majority. Recovering on that survivor, the obvious next step, lost 5 of 10 rooms.

**Cause.** The second survivor kept its old records beside the new history, and the command took whichever log it was run on.

**Fix.** Survivors [set their records aside](late-restore-overwrites.md) before the new history begins, and it is drafted from the longest log among them.

**Cost.** That log crosses the network once more.

**Test.** `OperatorTest.recoversFromTheLongestLogWhicheverSurvivorIsNamed`.
