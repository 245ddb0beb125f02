# A group's only member waited for a retired one, and nothing said so

**Found by** a model-run test of the operator's tools, which replaced a directory's only member as the runbook said.

**How it showed.** At its next restart the new member waited for the old one, and the cell took no joins. `records status` and `stop-waiting` got no answer, and `GroupWaitsForMember` could not fire. The wait counted as a fault of the disk.

**Cause.** The runbook's second round copied no file out, so the host's cluster file still listed the old member. A member whose log lists it alone must [ask all of those first](../recovery/grown-group-forks.md), and does so before its port is open.

**Fix.** The runbook has the step. The member sets `log_waits_for`, counts no fault, and says in `/readyz` whom it waits for and what to do. `stop-waiting` points there. It goes on by itself once it has the right file, as it did on real processes.

**Rejected.** Not waiting: with that file, it cannot tell its disk from an image of before the group grew.

**Cost.** None.

**Test.** `OperatorTest.aLoneMemberNamesWhomItsClusterFileHasItWaitFor…`.
