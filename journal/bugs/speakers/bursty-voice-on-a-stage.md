# A stage's voice that came in bursts broke up, on starved cores

**Found by** a model-run test of faults that other voice servers have had.

**How it showed.** ffmpeg with a 44.1 kHz file sends packets 93 ms apart. Beside a steady voice it had 16 to 23 breaks in 8 s, in two runs that shared their cores.

**Cause.** Not found. The same steps on four cores gave 22 s with no break in either voice, and so does the mixer alone in virtual time, with trips of 5 to 45 ms.
Such a burst's first frame is already 93 ms old, so a further 60 ms of starvation makes it too late for a mix. That is the likely cause.

**Fix.** None, so there is no cost.

**Test.** `MixTest.aVoiceWhosePacketsComeInBursts…` guards the case. It has never failed.
