# A file that lacked heard words was called whole

**Found by** a model-run test of recording on real processes, and a model-run check of whole shows under faults.

**How it showed.** A guest reached only the lane that the recorders lacked, and his 519 frames were missing. In another run a cut-off broker carried 47 last frames to one cell.

**Cause.** Any live lane counted as proof, though its broker did not hear the speaker.

**Fix.** [Each lane is watched by itself](../../decisions/proof-of-a-whole-recording.md), and one is enough only while its broker vouches for the holder.

**Cost.** While the recorders lack a lane, a holder who is not connected makes a file not whole. So does a hand-off within 2 s of losing the lane. Pieces have format 2.

**Test.** `WholeNeedsProofTest`.
