# A file drifted with a source that ran fast or slow

**Found by** a model-run test of recording on real processes.

**How it showed.** A source that was 0.5% off moved the file by 300 ms a minute. Packets that came faster than real time made 11 s into 52.

**Cause.** Within a take the file went by the source's timeline alone, and a pause made up for 400 ms at most.

**Fix.** A file that is 100 ms behind the clock catches up at once, and one that is as far ahead makes up for all of it in the next pause. The first try caught up by one frame a second. A model-run test showed that this turned an RTP encoder's pauses of 250 ms into stutter.

A fast source that never pauses still makes the file longer. It has sent more audio than there is time for, and packets are not encoded again, so only dropping heard frames could fit it in. Keeping every frame is the stronger promise.

**Cost.** The pause after a fast source is shorter than it was.

**Test.** `SoundtrackTest.keepsTimeThroughTheUnbrokenSpeechOfASlowSource` and `makesUpInTheNextPauseForAllThatCameFasterThanRealTime`. `keepsTimeThroughTheUnbrokenSpeechOfAFastSource` is an expected failure.
