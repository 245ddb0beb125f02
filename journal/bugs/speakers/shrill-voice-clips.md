# A loud voice with steep edges clipped after the limiter

**Found by** a model-run test of stages.

**How it showed.** Square waves, sawtooth waves and noise that were limited to 4 dB under full scale decoded at full scale, at every pitch from 60 Hz to 15 kHz.

**Cause.** The codec keeps the energy of high notes and not their shape, and its high-pass filter turns an edge into a spike.

**Fix.** The limiter adds the step from the sample before to each sample's size. With half of that step, 5 of 44 signals still reached 32,000. With all of it, the worst peak was under 31,000.

**Cost.** Loud hiss is turned down by up to 9.5 dB more. A note under 1 kHz loses under 0.2 dB.

**Test.** `MixTest.aLoudShrillVoiceDoesNotClip`.
