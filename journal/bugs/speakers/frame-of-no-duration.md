# A frame of no duration threw on every voice server

**Found by** a model-run stress test on real processes.

**How it showed.** One speaker's frames with `duration_us` 0 cost a listener in another room 38 to 54% of its audio.

**Cause.** Both readers of frames checked only the upper bound, and WHEP's `Packer` divides by the duration. The bound on sequences was checked only at the broker.

**Fix.** `Frame.checkRead` has all of a frame's bounds, for both readers.

**Cost.** None: two comparisons for each frame.

**Test.** `HostileSpeakerTest.framesWithAnyValuesCostAnotherRoomNothing`, `ParserFuzzTest.framesPlainAndPacked`.
