# A late call put voices on air after a revocation that had found the floor free

**Found by** a model-run test of [the revisions](late-write-unmutes.md).

**How it showed.** A stage call was held up, and its caller gave up and revoked the floor. The floor was free, so `stage_revision` stayed, and the late call then passed its condition.

**Cause.** Only stage calls were counted when they changed nothing. A grant to the holder had the same hole. And a late grant or revocation could name only `expected_grant`, which such calls leave alone.

**Fix.** Every grant and revocation raises `stage_revision`, and takes `expected_revision`. The console sends it.

**Rejected.** A new grant for such a call, which would cut off a speaker who is bound to the old one. Counting removals, which would fail a stage call whenever a listener is removed: a removed voice is kept out by its removal.

**Cost.** A floor call that changes nothing takes a catalog version. At first its answer waited for that version to reach the cells, which `KeyBudgetTest` caught. It now waits only for the last real change. The registry keeps one more number for each room that has had a floor call.

Release 0.4.0 says that such a call "changes nothing". That holds for all that it documents: the grant and the other fields stay, there is no event, and so `empty_timeout_s` runs on. Its `ApiClient` ignores the new field, and a retry under one key still gets the same answer.
Only a program that compares the whole answers of two different calls sees them differ.

**Tests.** `LateWritesTest.nobodyGoesOnAirAfterARevocationThatFoundTheFloorFree` and `nothingLateUndoesAGrantToTheHolder`.
