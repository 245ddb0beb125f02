# After a pause, `speak --live` sent its first packets 200 ms old

**Found by** a model-run review of the code.

**How it showed.** Far listeners missed them, and a burst of under 200 ms between two pauses was skipped.

**Cause.** It watched the source for 200 ms before it believed in a pause.

**Fix.** Unless the source shows a backlog, [two waits for it are enough](../../decisions/one-clock-for-live-sound.md).

**Cost.** The first packet is still 40 ms old. One or two packets between two long pauses are still skipped.

**Test.** `PacingTest.shortBurstsBetweenPausesAreSentWithin40Ms`.
