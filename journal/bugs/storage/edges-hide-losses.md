# Frames that were lost at an edge left no hole

**Found by** a model-run test of recording on real processes.

**How it showed.** Files were called whole that lacked 126 frames of a stalled WebSocket speaker, and 100 packets of an RTP encoder.

**Cause.** A frame that came too late used up no number. A loss of 25 RTP packets or more started a new take, which says that nothing is missing.

**Fix.** A dropped frame uses up its number. An RTP stream starts a take only if no audio before it was lost. Guessing in the assembly was rejected, since DTMF skips numbers in step with time just as a loss does.

**Cost.** After a long RTP loss a listener waits briefly for a repair, as it does after any other loss.

**Test.** `WholeNeedsProofTest.framesThatAnEdgeDropsAsTooOldAreCounted`, `RtpStreamTest.packetsThatAreLostLeaveAHoleAndThoseOfAnotherKindDoNot`.
