# No test noticed a broker that forwards a speaker without the floor

**Found by** a run of the mutants: `broker-floor` survived.

**Cause.** The test of a speaker who never learns that the floor is gone had a successor. Listeners drop the old grant's frames by themselves then, and the broker had counted a fenced frame during the hand-off, which satisfied the test.

**Fix.** A second test revokes the floor, so that only the broker stands in the way. The product was right.

**Cost.** None.

**Test.** `HandoffTest.alsoAfterARevocation`, which catches the mutant.
