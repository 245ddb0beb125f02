# A cut-off mixer's stray frames spoilt a stage's file

**Found by** a model-run check of whole shows under faults.

**How it showed.** Each short cut of the live mixer took 0.3 s of heard speech out of the file. A cut of 10 s of the waiting mixer put 10 s of silence in.

**Cause.** The assembly used the listeners' rule for overlaps, which takes the order of frames for the order of time.

**Fix.** A mixer's frame is left out only if another's is in the file for that moment. What a source sent after a hole, and after its successor had begun, is left out.

**Cost.** None.

**Test.** `MixersInAFileTest`.
