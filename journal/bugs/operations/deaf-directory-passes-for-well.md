# A directory's member that got no datagrams passed for well

**Found by** a model-run test of the operator's tools, as a lead.

**How it showed.** Its log works over TCP, so `/readyz` said `ok`. If its node had another role, `cluster status` called it up, and `cluster check` found no fault.

**Cause.** Readiness went by the log and by a catalog that had caught up once. A node's health was that of its first role.

**Fix.** A node whose directory the registry does not hear is `unknown`, and the member fails `/readyz` while it has no link up.

**Cost.** A directory's member is also not ready while every node that it has links with is down.

**Tests.** `DeafDirectoryTest.itIsNotReadyMeanwhile` and `CellSurveyTest.aNodeWhoseDirectoryIsNotHeard…`.
