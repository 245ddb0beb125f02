# Failover for a player that knows nothing of it

A stock WebRTC player cannot ask a standby for anything. When its server dies it hears silence until it signals, runs
ICE and shakes hands again, which takes seconds. So the standby must hold the session's SRTP keys and start by itself.

## Keeping a second path alive

Listing two candidates is not enough. In the trials that came before this code, Chromium checked the second address at
most once, forgot it within 30 s, and lost the connection at every later kill. Three rules fix that, and `Player`, `Ward`
and `IceAgent` follow them: the owner withholds its STUN answers until the standby has seen a check (400 ms at most); the
standby answers only once it has the keys, so the handshake goes to the owner; and the standby sends checks of its own.

Those checks turned out to do a second job. A check from a player proves nothing about its source address, so audio goes
only to an address that has answered one of ours.

## Two servers, one key

The packet index is GCM's nonce. If the two servers ever seal different bytes under one index, an eavesdropper can forge
packets. The first plan was to have both derive the index from the frame, so that they would send identical bytes. I
dropped it before building it, because I could not make it hold at a hand-off:

| Option | Why not |
|---|---|
| Index = sequence + an offset that the owner picks for each take | If the owner dies or is cut off as a take starts, the standby must guess the offset. The two may also have seen different last frames of the old take. Either way the same index gets two meanings. |
| A room-wide counter from the brokers | The two lanes can disagree, and a restarted broker has forgotten it. A receiver follows a jump of at most 32,767, so there is no room for a safe gap. |
| A second SSRC for the standby | Safe, but it is a second stream: a new jitter buffer, and an echo whenever both send. |
| **Disjoint shares of the indexes** | Chosen. Safety needs no agreement at all. |

Blocks of 8,192 indexes alternate between the two servers (`Numbering`). That alone would make the sequence jump every
164 s in good health, so the standby stays 2,048 ahead of the owner and lends it everything below. If the loans stop,
the owner skips the standby's blocks, which is safe. The lead is also wider than a browser's replay window of 1,024, so a
paused owner that wakes is shut out by the browser itself. A false alarm is undone the same way: the owner jumps past the
standby, which stops. The player keeps its one free failover.

One hole showed up while reasoning about restarts. A standby that sends, then forgets before it could report, might lend
out the indexes that it had used. Each standby therefore makes a random claim for each cohort, and an owner that sees a
second claim borrows no more.

The price is a jump in the sequence at a takeover, and a frame that both servers may send.

## Measured

These runs used a heartbeat between the two servers, which [the roll call has replaced](webrtc-packing.md#the-roll-call).

Chromium 156, speech from ffmpeg by WHIP, nine JVMs and the browser on four cores of a shared machine, `kill -9` of the
player's server, concealment over the next 10 s (`KILL_AFTER_MS=45000 ./stagecast test browser` repeats it):

| Connection's age | Mean jitter buffer | Concealed |
|---|---|---|
| about 50 s, three runs | 54, 50, 50 ms | 0, 10, 0 ms |
| about 5 s, one run | 93 ms | 0 ms |
| about 5 s, one run on two cores | 31 ms | 26 ms |
| about 5 s, two later runs on five cores | 33, 37 ms | 18, 42 ms |

The standby starts 50-55 ms after the last heartbeat and first sends what was missed, so a buffer of 50 ms covers nearly
all of it. I distrusted the first result of 0 ms, since ffmpeg reads a file in bursts and that deepens the buffer. The
tests now feed it 20 ms at a time, and print the buffer beside the result.

In the simulation (`WhepFailoverTest`) a kill loses no frame and the longest wait is under 100 ms, and no index is used
twice while the two servers lose each other across hand-offs. That test first reported a lost frame. The frame had
arrived: the standby's two catch-up packets had swapped on the way, and the test's player had no jitter buffer.

Firefox ESR 153, over TLS, playing into a PulseAudio null sink, one run: the stock player lost and concealed nothing at the kill,
with a mean jitter buffer of about 80 ms. It reported `disconnected` between 5 and 10 s, and stopped at 29 s, because it never moves its consent
checks to the standby. The browser client beside it was on a new server within 5 s and had a new standby within 10 s, without leaving `connected`.

GStreamer 1.22's `webrtcbin` lost no frame and was still connected 40 s later, but its output paused for 259 ms. That is
about its jitter buffer's 200 ms plus the takeover, so I take it to have waited for the packets that the jump in the sequence skips.

The browser test used to assert on Chromium's concealment, which a starved browser inflates. It now asserts on the RTP timestamps
that the player accepted: nothing older than 400 ms is sent, so a step of under 100 ms means a wait of under 500. `SecondEncoderTest` times
the other gap, a second encoder's, in the simulation.

## A second takeover

The third of these [has since been built](../bugs/browsers/stock-player-outlives-one-loss.md), with more shares than the two above. At the time only the first of these was tried; the others are reasoning.

| Option | Why not |
|---|---|
| A server that the answer did not list introduces itself with a check | In the early trials Chromium took it on an open network, and never behind a NAT |
| List three servers from the start | It should work behind a NAT. Every player would cost a second standby, and the indexes would need three shares, with the lead passing from the first standby to the second |
| The owner, once restarted, stands by for its former standby | It costs nothing in good health and would carry players through a rolling deploy. But the restarted server has forgotten which indexes it used, so it needs a share of its own, and a NAT forgets its address within 20 to 30 s |

Both of the last two change the rule that keeps nonces apart. The browser client needs neither, since it connects again while the standby plays.

## A standby that was dead from the start

The browser test of a second standby failed now and then. Logging the client's status showed the pattern: the failures had
reconnected within a second of the kill, and then never had a standby. A dead server counts as live for 700 ms, so it could
be chosen as the new standby. The client reconnected only when `standby` went from true to false, and here it was never
true. Now the server, which knows whom it chose, asks the client to move whenever that standby is gone.
Repeated in Chromium, the test failed 3 of 14 times before the change and 0 of 12 after.
