# A registry with 100,000 rooms never came back from a recovery

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** `records status` passed, but all barriers stayed pending for the two minutes that were watched, and no grant was answered.

**Cause.** A recovery fences every room. The leader ran every barrier in each turn, and each asked both brokers again and again, so it never got to hear the cells or to serve the catalog that they waited for.

**Fix.** Of the fences that cut a room at once it runs the oldest 4,096, and the rest wait their turn. Once the slots' fences have passed, a room's needs no question.

**Tried.** Limiting fences of every kind. A notice that is overtaken passes only with the later fence, so 4,096 of them stopped every hand-off for good, as a second model-run test showed. A notice can wait for a slot's later fence in the same way.

**Cost.** Beyond 4,096 such fences, a revocation waits for older ones.

**Test.** `RecoveryTest.passesTheFencesOfManyRoomsWithoutAskingAboutEach`, `passesMoreOvertakenNoticesThanItRunsAtOnce`. `tools/model/queue.pml` tries every order of five fences.
