# The C library's speaker sent no in-band FEC

**Found by** a model-run test of the players.

**How it showed.** None of its 752 packets had a copy of the one before, against 725 of 754 from Java.

**Cause.** At an expected loss of 5% or less, libopus gives up FEC before it gives up bandwidth, and 32 kbit/s is just under its threshold. Concentus has no such rule.

**Fix.** The encoder expects 6%.

**Cost.** None in bit rate.

**Test.** `a_speakers_packets_carry_copies` in `api_test.c`, on the system's libopus.
