# A registry of one could never remove a member that it had replaced

**Found by** following every runbook on real processes.

**How it showed.** The last step, `cluster remove-node`, said "add its successor first" although the successor led. The old node stayed in the cluster, down, for good.

**Cause.** The catalog refused to go below three members, which stood in for "this node still votes".

**Fix.** The leader looks at its log's members, and marks the removal of a node that is not among them. Only the last member is then kept. Older logs have no such mark, and replay as they did.

**Cost.** One more kind of command.

**Test.** `EnrolmentTest.aRegistryOfOneRemovesTheMemberThatItHasReplacedAndNoOther`.
