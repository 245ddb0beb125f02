# Far listeners missed a far speaker that had no UDP

**Found by** a model's reading of [the dating by wall clocks](../../decisions/age-with-wall-clocks.md), and then shown on real processes.

**How it showed.** Two regions were 220 ms apart, and two phones 200 ms from the far cell. The speaker's UDP was blocked, and its near broker was killed. The phones played 0 frames of 500. With the fix they played all 500.

**Cause.** The speaker asked for the time of day only by UDP. Without that time a broker must charge each frame the whole round trip to the speaker.

**Fix.** While no UDP gets an answer, the speaker opens a tunnel to each door, puts the same question to all, and keeps the one that answers first. It looks again after 20 s without an answer, or on a new network.

| Another way | Why not |
|---|---|
| Ask in the brokers' tunnels | Those take their gateways in turn. In the run above, the far lane's went through the far region, which gains nothing |
| Treat the question like any datagram | The speaker asks another door each second, so each second would cost a TLS handshake |

**Cost.** A speaker with no UDP and a far broker makes up to 13 TLS connections once, and keeps one of them. If no door tells the time, it makes them again every 20 s.
The time is known a second after the first tunnel opens, or 5 s without the floor.

**Still open.** The SDK of 0.3.0 never asks, and no server can make up for that. Its frame is 110 ms old at the far broker, but a link of 220 ms up and none down gives the same readings of every clock.
So the broker must count 220 ms, and the phone 200 more for the same reason. That is 420 ms, where 380 are allowed. With the near broker up it is 110 and 200.

**Tests.** `TimeTunnelsTest`. For 0.3.0, `ClockFaultsTest.aFarPhoneHearsACasterWhoCannotAskTheTimeByTheFarLaneAlone` is expected to fail.
