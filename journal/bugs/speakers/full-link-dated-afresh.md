# An RTP encoder behind a full link was played seconds late

**Found by** a model-run test of the clients and connectors.

**How it showed.** Its link carried 85% of its rate. The delay grew to 3 s, the API said `on_air`, and its timely backup never took over.

**Cause.** Any pace from half of real time upward passed for an encoder that had paused. So the stream was dated afresh each time that it fell 100 ms behind.

**Fix.** A stream that has fallen behind gradually is dated afresh only once its lag has stood still, within 1%, for 150 ms or more, with no packet lost. The first fix never forgave such a stream, and a model-run test of it showed that twelve breaks of 80 ms then silenced a healthy encoder for a minute. The second allowed losses, and so forgave a queue once it was full. A budget of time to forgive was rejected, since an encoder may pause as often as it likes.

A route that gains a fixed delay looks exactly like a pause, and [has to be measured](slow-route-taken-for-a-pause.md).

A later model-run test of the clients found that the rule against losses silenced a healthy encoder for up to 20 s: it had fifteen breaks of 60 ms on a link that lost 5%, so hardly a watch was without a loss.
A lag that came mostly in steps, each larger than the jitter and followed by eight level packets, is now forgiven at once. A queue does not stay level: it grows with each packet, or falls between its steps. `RtpStreamTest.norDoTheyOnALinkThatLoses…` lost up to 93% of its packets before that.

**Cost.** An encoder that itself runs over 1% slower than real time now becomes late and then silent, where it was played with breaks.

**Test.** `RtpStreamTest.audioThatQueuesOnAFullLinkKeepsItsAge` and `shortBreaksThatAddUpCostNoAudio`, and the expected failure `audioOnARouteThatGainsASecondKeepsItsAge`.
