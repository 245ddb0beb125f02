# A group whose disk had been full never elected a leader again

**Found by** a model-run test of the operator's tools.

**How it showed.** The disk was filled for some seconds, and freed. Every call got 503 until the members were restarted.

**Cause.** A candidate that cannot write its vote ends Ratis's election thread. The server stays alive and a candidate, and nothing noticed.

**Fix.** A candidate that has asked for no vote in 5 s counts as a fault, so the member opens its log again. Ratis tells nobody of the failure itself.

**Cost.** The group may be back up to 7 s after the disk is.

**Test.** `FailingDiskTest.aCandidateThatCouldNotWriteItsVoteTriesAgain`.
