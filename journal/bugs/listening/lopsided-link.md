# A lopsided link between regions had frames played late (narrowed)

**Found by** a reading of [how age is told](../../decisions/age-without-clocks.md), and then shown in the simulation.

**How it showed.** Where a broker's datagrams took 200 ms to a bridge and the answers none, a far phone played frames that were over 400 ms old.

**Cause.** A bridge assumes that its questions to another region take a third of the round trip, up to 50 ms. Round trips cannot show that this is false.

**Fix.** Each pong between nodes carries the wall clock. If the two wall clocks fit the round trip, the bridge assumes no more than they say that a question took. They can only make a frame look older.

**Tried.** Assuming nothing closes the hole, and the second test passes. But it expires every frame on a path whose round trips add up to 380 ms, which has a true delay of 190.
A simulated phone with round trips of 20, 180 and 200 ms played 153 frames in its first 6 s, in place of 270.

**No fix keeps both promises.** Take a link of 100 ms each way. Make it 200 ms one way and none the other, and shift every clock at one end by 100 ms: each node then sees the very same messages at the very same readings.
A frame that is healthy in the first case is 100 ms older in the second, so whatever plays the one plays the other.

**What is left.** It takes two faults now: a lopsided link, and wall clocks that are wrong too.

**Cost.** Eight bytes in a pong. A broker whose wall clock is slow by about the link's one-way delay loses that credit, so its frames look up to 50 ms older.

**Tests.** `LopsidedRegionsTest`. Its second test was expected to fail until [the wall clocks were checked](../../decisions/age-with-wall-clocks.md).

**On real processes.** The brokers' datagrams took 200 ms to a cell and the answers none, and four listeners' downlink grew from 0 to 250 ms. Of 886 frames played, the oldest was 376 ms old.
With the credit put back to a third of the round trip, up to 50 ms, 125 of 1,109 were over 400 ms old, and the oldest 426.
