# A lane with a true delay of 220 ms carries nothing

**Found by** a model-run test that judged clients' records.

**How it showed.** With lane B's brokers 110 ms from the speaker and from the cells, losing lane A's broker gave 2.5 s of silence.

**Cause.** Round trips bound a neighbour's clock only to within the round trip, and the error counts against the frame. So each of the two
hops is charged 220 ms, less at most 50 between regions, and the frame looks too old.

**Tried.** Crediting the speaker's hop with a third of its round trip brings this lane under the limit, and the test passes. But a speaker's link is the one
most likely to be lopsided. Behind an uplink with a queue of 220 ms, a simulated listener then played 190 frames that were 420 ms old, where it plays none now. No exchange of messages can tell the two cases apart.

**Test.** `KnownLaneGapsTest.aLaneWithATrueDelayOf220MsCarriesTheRoom`, which is expected to fail.

**Closed** by the changes of 0.4.0. That test passes, and is no longer marked.
