# Voice servers waited for frames that both brokers had refused

**Found by** `drill fuzz --failover --handoffs`, seed 4, which has no fault. The judge was suspected, and was right.

**How it showed.** With hand-offs about every second across three regions, a listener 200 ms away heard nothing for 533 ms.

**Cause.** A second grant came as the first successor's turn opened. Nothing of theirs was out, so their deadline was that very moment, and their first frames were refused until the registry had moved it.
The next frames thus followed a hole, which voice servers held for 120 ms. No broker asked for it: one asks only for a hole after a frame that it has admitted.

**Fix.** A broker remembers the start of a take that it has refused, and asks from there once it admits a later frame. Those frames are judged as any others are. That run now leaves 421 ms.

**Cost.** One `MISSING` and a few repeated frames in a hand-off in which one lane opens over 40 ms after the other. Not measured.

**Test.** `HandoffSilenceTest.addsOnlyRoundTripsWhenASecondGrantComesAsTheFirstSuccessorsTurnOpens`. Shown in the simulation only.
