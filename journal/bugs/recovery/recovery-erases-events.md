# A restore or a recovery erased every event

**Found by** a model-run test of the operator's tools.

**How it showed.** Of 20 acknowledged events, none could be read or reached the webhook.

**Cause.** The only way to tell readers of a gap was to forget all before it.

**Fix.** The events stay, and the page that passes the gap says `missed`. Older logs keep their own kind of entry, and replay as they did.

**Cost.** A list is appended to the registry's snapshot.

**Test.** `RegistryStateTest.keepsItsEventsAcrossARecoveryAndTellsOfTheGapOnce`.
