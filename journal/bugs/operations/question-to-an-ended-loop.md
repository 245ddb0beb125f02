# A question to an ended loop was never answered

**Found by** a model-run review of the code.

**How it showed.** A test's question waited for good. If a mixer's thread died as a stage began, the node's shutdown would have waited with it.

**Cause.** An ended loop dropped its tasks, and nothing completed their futures.

**Fix.** A loop keeps its unanswered questions, and fails them as it ends. Later ones fail at once.

**Cost.** None.

**Test.** `MachineLoopTest.aQuestionFailsIfTheLoopEndsFirstOrHasEnded`.
