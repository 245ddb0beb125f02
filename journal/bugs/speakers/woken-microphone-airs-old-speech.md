# A microphone that had stood still sent old speech as fresh

**Found by** a model-run test of the players.

**How it showed.** After `speak --microphone` was stopped for 5 s, listeners were given all 5 s, and played speech that was 3 to 5 s old.

**Cause.** The sound server kept what was not read. The microphone's clock took any long gap for lost sound, and dated each block of the backlog as now.

**Fix.** The microphone and `stagecast_write` share [one clock](../../decisions/one-clock-for-live-sound.md) with `speak --live`, by which a backlog keeps its age.

**Cost.** A microphone drops the first block or burst that its device gives, at the start and after losing sound.

**Test.** `LiveClockTest` and `TranslatedClientTest.aSpeakerThatHasStoodStillSendsNoOldBacklog`.
