# Joined servers never found a registry that had moved

**Found by.** A model-run test of the operator's runbooks, on real processes.

**How it showed.** After a restore on a new host, the joined servers were shut out for good, while `/readyz` said `ok`.

**Cause.** They learned the members' addresses only from the members. Readiness asked only whether the catalog had once caught up.

**Fix.** They also ask the members that their catalog names, which their bridges bring them. A voice server that has no link to any bridge is not ready.

**Cost.** None.

**Test.** `RunbooksTest.aJoinedServerFindsARegistryThatWasRestoredOnAnotherHost` and `aVoiceServerThatHearsNoBridgeIsNotReady`.
