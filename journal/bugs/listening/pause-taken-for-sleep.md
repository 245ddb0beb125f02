# A pause of a listener's thread was taken for a sleep, and cost frames

**Found by** a model-run search for frames that real drills lost with no fault: 3 of 10.1 million in a rehearsed deploy.

**How it showed.** A drill of 490 listeners whose own process was stopped for 13 ms, some 2,500 times, lost 10 frames of 1.4 million. With the fix it lost none, though that run was void for lag in its first seconds.
A milder pair of runs lost one frame, and none.

**Cause.** A listener takes a wall clock that has gained 10 ms on the monotonic one for a sleep. It then drops the frames in hand and forgets its servers' clocks. Two things made that gain out of a mere pause:

- The drill holds its clients' monotonic clock still during a delivery, and let their wall clock run. So any pause of 10 ms inside a delivery was a sleep. That began after 0.1.0, which lost no frame near capacity where the next builds lost 1, 9 and 27.
  That these were the same is an inference, since those runs' records are gone.
- The SDK read one clock and then the other. A pause between the two made the next look a sleep, or hid a real one that was shorter than the pause. The window is some nanoseconds wide.

**Fix.** The drill's clients get both clocks from one reading. The SDK reads the monotonic clock on both sides of the wall clock, and reads again if a millisecond has passed.

**Cost.** One more reading of the clock at each look. Not measured.

**Tests.** `SleepWatchTest`, and `SwarmTest.aSlowStepDoesNotLookLikeASleepToAClient`.

**Still open.** A survivor that stands still for 160 ms or more just after a loss costs frames near capacity, which may be what lost thousands. `NearCapacityTest.norDoesItCostAFrame…` shows it, and is expected to fail.
