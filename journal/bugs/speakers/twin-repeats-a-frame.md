# An RTP twin that lost a packet before a pause played the next one again

**Found by** a model-run test of [the fix for two encoders with one SSRC](one-ssrc-two-encoders.md), which had caused it. No release has the bug.

**How it showed.** After each pause of 1.6 s, listeners heard the first frame twice, the second time under a higher sequence.

**Cause.** A twin's timestamp had to be within a second of the last one aired. After the pause it was not, so the node took over with a frame that its twin had just sent.

**Fix.** The timestamp may also be ahead by as long as nothing has been aired.

**Cost.** None known.

**Test.** `RtpStreamTest.aTwinThatLostTheLastPacketBeforeAPauseKeepsItsCounts`.
