# Two encoders with one SSRC took the air from each other

**Found by.** A model-run test on real processes, which cut the main's node from one broker and the backup's node from the other.

**How it showed.** The room changed encoders 23 times in 6 s, though neither stopped.

**Cause.** Both are one source to the brokers. Each node heard only the broker that the other did not reach, saw nothing aired there for 200 ms, and took over.

**Fix.** A broker that is still at an earlier encoder's counts is no witness that the present one has stopped. So the room changes once, as it does with two SSRCs.

**Cost.** If the backup then stops too while both cuts last, the main stays off the air until its node reaches the other broker.

**Test.** `PausedIngestTest.encodersOfOneSsrcThatEachReachOneBrokerDoNotTakeTurns`.
