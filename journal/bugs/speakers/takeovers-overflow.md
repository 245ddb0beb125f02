# Each takeover added the other source's sequence to the count

**Found by.** A model-run test with two RTP encoders that took turns.

**How it showed.** Sequences grew like the Fibonacci numbers, and the 45th takeover passed 2^53 and silenced the room. Two were enough to run ahead of the wall clock.

**Cause.** A waiting source took the other's highest sequence, less its own old base, for its own count.

**Fix.** `Place` takes a count only from a status that gives this source its present base, and forgets it when the base changes.

**Cost.** None.

**Test.** `SourcesTest.encodersMayTakeTurnsForEver`.
