# A backlog that kept growing was sent as fresh

**Found by** a model-run test of the clients. [The clock for live sound](../../decisions/one-clock-for-live-sound.md) had caused it.

**How it showed.** A pipe into `speak --live` carried 60% of its source's rate. Listeners played 423 frames late, the last by 6 s.

**Cause.** A source that gained nothing on real time was taken to have paused. Nothing asked whether it was still losing.

**Fix.** No new timeline begins while the delay at the ends of bursts is growing.
A backlog that drained at 104% was likewise played 2 s late to its end. A source that has shown a backlog must now keep pace for 500 ms, in which any gain of over 2% shows. Looking for a falling trend within 200 ms failed, since 1 ms of jitter hid it.

**What failed.** Asking the delay to return to within 10 ms of an earlier one also worked, but a source with 30 ms of jitter then lost the start of its words.

**Cost.** A source that is over about 3% slow falls silent until it keeps pace. One that is less slow, or whose loss hides in its jitter, is still taken for a slow crystal.

**Test.** `PacingTest.aBacklogThatKeepsGrowingKeepsItsAge`.
