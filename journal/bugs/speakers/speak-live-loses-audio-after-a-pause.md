# `speak --live` lost the first 220 ms after a pause in capture

**Cause.** After a pause, packets are late by their timestamps, exactly as a backlog is. It takes 200 ms to see that they keep to real time, and they were skipped meanwhile.

**Fix.** Packets that are behind are held until one is in step, and are then dated by that one's timeline. If a backlog leads straight into a new timeline, the backlog is still skipped, since it may be from before the pause.

**Cost.** The first packet after a pause is sent 200 ms old, so listeners who are over 180 ms away still miss the first few. A burst of under 200 ms between two pauses is still skipped.

**Test.** `PacingTest.aSourceThatPausesLosesNothing` and `.whatWaitedInThePipeThroughAPauseIsNotTakenForFresh`.
