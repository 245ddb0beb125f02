# A hole across a hand-off counted as one frame

**Found by** a model-run check of whole shows under faults.

**How it showed.** Both recorders were down while the floor changed. `missing_frames` said 2, and 173 were missing.

**Cause.** Numbers do not say how many frames a turn had before the first that is known.

**Fix.** The unwatched part of such a hole is taken to be full of frames.

**Cost.** It is an estimate, and too high if the speakers paused.

**Test.** `WholeNeedsProofTest.whatIsLostAroundAHandOffThatNoRecorderSawIsEstimatedByItsTime`.
