# A directory's member that got no datagrams passed for well (open)

**Found by** a model-run test of the operator's tools, as a lead.

**How it showed.** Its log works over TCP, so `/readyz` said `ok`. If its node had another role, `cluster status` called it up, and `cluster check` found no fault.

**Cause.** Readiness went by the log and by a catalog that had caught up once. A node's health was that of its first role.

**Fix.** A node whose directory the registry does not hear is `unknown`.

**Left.** `/readyz` should fail while the member has no link up.

**Tests.** `DeafDirectoryTest.itIsNotReadyMeanwhile` and `CellSurveyTest.aNodeWhoseDirectoryIsNotHeard…`.

[A patch](../api/three-small-fixes.patch) makes that test pass. It has not been through the whole suite.
