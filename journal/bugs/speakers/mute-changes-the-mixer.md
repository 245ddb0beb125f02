# Across regions, muting one voice cut a hole in the others

**Found by** a model-run test of stages.

**How it showed.** The other voice lost 73 to 222 ms.

**Cause.** A muted voice had no age, so the other mixer became the nearer one and took over.

**Fix.** A muted voice's age still counts.

**Cost.** None.

**Test.** `StageChangesTest.mutingAVoiceInOneRegionCutsNoHoleInTheOthers`.
