# Two encoders with one SSRC took the air from each other

**Found by.** A model-run test on real processes, which cut the main's node from one broker and the backup's node from the other.

**How it showed.** The room changed encoders 23 times in 6 s, though neither stopped.

**Cause.** Both are one source to the brokers. Each node heard only the broker that the other did not reach, saw nothing aired there for 200 ms, and took over.

**Tried, and undone.** A broker that was still at an earlier encoder's counts was no witness that the present one had stopped. The room then changed once, on real processes too.
But a test of that fix cut the backup from one broker, let it take over, and killed its node with the other broker. The healthy main stayed off the air until that broker was replaced, where it had taken 0.27 s.
A node that hears only a lagging broker cannot tell those two cases apart. Encoders with SSRCs of their own have neither fault.

**Test.** `PausedIngestTest.encodersOfOneSsrcThatEachReachOneBrokerDoNotTakeTurns`, which is expected to fail.

**Later.** What was left open here was taken up in [a redesign](../../decisions/rtp-twins.md).
