# A lane with a true delay of 220 ms carries nothing (open)

**Found by** a model-run test that judged clients' records.

**How it showed.** With lane B's brokers 110 ms from the speaker and from the cells, losing lane A's broker gave 2.5 s of silence.

**Cause.** Round trips bound a neighbour's clock only to within the round trip, and the error counts against the frame. So each of the two
hops is charged 220 ms, less at most 50 between regions, and the frame looks too old.

**Not fixed.** Crediting the speaker's hop as a hop between regions is credited would bring this lane under the limit. It was not built: a speaker's link is the one
most likely to be lopsided, and the credit would then have frames played late and after their successor's. No exchange of messages can tell the two cases apart.

**Test.** `KnownLaneGapsTest.aLaneWithATrueDelayOf220MsCarriesTheRoom`, which is expected to fail.
