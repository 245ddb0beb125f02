# Two ways in which a `whole` file lacked frames that were heard

Both were found on real processes, by comparing each file with what listeners in two cells had heard.

**The end of a phrase.** An RTP encoder paused, and both recorders were cut off for 2 s around the end of its phrase. The file lacked 74 of 350 frames, and was `whole`.
The take after a pause goes on with the next number. Brokers joined both takes in one run, and the assembly ignored a run across the start of a take, as one that covers a jump.

The first fix gave such a take a run of its own. It passed in the simulator and changed nothing on real processes. The likely reason is that a voice server first sends those packets with their old dates, and its pings then extend the old run.
So a run across the start of a take is now believed, unless one run ends where the file's frames end and another starts with the take. That errs towards "not whole" if both brokers miss the start of a take whose numbers jump.

**A second device's first words.** For a moment one lane still airs the first device, while listeners already hear the second. The file kept the first device's frames, and dropped the second's as a backlog: 1 frame with no fault, and 3 when the second device reached one broker.
Two applications are two microphones, so the file now keeps both.

**Left open.** Five of about 1,200 files were not whole for a frame or a few at a start in mid-speech. Brokers hear of a start at different times, and each sends its first frames again by its own lane alone.

**Tests.** `WholeNeedsProofTest.lastWordsAreCountedThough…` and `aSecondDevicesFirstWords…`. `WholeAfterOneFaultTest.orIfARecordingStarts…` is an expected failure.
