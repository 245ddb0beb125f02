# A file was too short if a recorder was told the time late

**Found by** `RecordingEndToEndTest` on a busy machine, where a file was 70 ms shorter than its recording.

**Cause.** A tape's clock is set once, by the cluster's as the recorder then knows it. An answer that has waited makes that early, and so every date and the stop. The simulation showed the same with a delay of 100 ms at the start. That run's pieces were not kept, so the match is by its symptom.

**Fix.** A tape notes how far the cluster's clock is ahead of its own. The assembly moves the tape by the most that this was in its first 3 s, since a time can be told late and never early.

**Cost.** A true step forward of under a second, in those 3 s, becomes silence before the tape's first frame.

**Test.** `RecordedTimeTest.recordersThatAreToldTheTimeLateAsTheyBeginMoveNothing`.

## When nobody speaks

**Found by** a model's reading of that fix, which moved a tape only when it placed the tape's first frame. In the simulation, a recording with no frame came out 101 ms short.

**Fix.** A tape is moved from its first note on, so its stop and what it has watched move too. It costs nothing more.

**Test.** `RecordedTimeTest.norDoTheyShortenARecordingInWhichNobodySpeaks`.
