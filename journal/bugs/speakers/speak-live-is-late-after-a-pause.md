# After a pause, `speak --live` sent its first packets 200 ms old

**Found by** a model-run review of the code.

**How it showed.** Far listeners missed them, and a burst of under 200 ms between two pauses was skipped.

**Cause.** It watched the source for 200 ms before it believed in a pause.

**Fix.** If the source gives its packets evenly, [two waits for it are enough](../../decisions/one-clock-for-live-sound.md).

**Cost.** The first packet is still 40 ms old, and up to 200 ms from a source that gives clumps. One or two packets between two long pauses are still skipped.

**Test.** `PacingTest.shortBurstsBetweenPausesAreSentWithin40Ms`.
