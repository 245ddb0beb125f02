# A registry with 100,000 rooms never came back from a recovery

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** `records status` passed, but all barriers stayed pending for the two minutes that were watched, and no grant was answered.

**Cause.** A recovery fences every room. The leader ran every barrier in each turn, and each asked both brokers again and again, so it never got to hear the cells or to serve the catalog that they waited for.

**Fix.** It runs the oldest 4,096 barriers, and the rest wait their turn. The slots' fences are the oldest, and once they have passed a room's needs no question.

**Cost.** Beyond 4,096 open fences, a new hand-off waits for older ones.

**Test.** `RecoveryTest.passesTheFencesOfManyRoomsWithoutAskingAboutEach`.
