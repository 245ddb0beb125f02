# A WHIP encoder that kept restarting evicted a waiting RTP registration

**Found by.** A model-run reading of the code, and then shown in the simulation.

**How it showed.** The ninth source of one participant at a node ended the oldest that was not on air. That was the RTP backup, whose encoder cannot learn of it.

**Cause.** Sources that wait were evicted by age alone.

**Fix.** A source whose client is told of its end goes before a registration.

**Cost.** None.

**Test.** `PausedIngestTest.aWhipEncoderThatKeepsRestartingEvictsNoRegistration`.
