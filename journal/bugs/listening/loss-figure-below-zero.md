# Two browser tests failed now and then with a loss of -1

**Found by.** CI, on a slow machine.

**How it showed.** After a hand-off, Chromium's `packetsLost` for a stock WHEP player was -1, and the test wanted 0.

**Cause.** The tests read that figure as "the RTP sequence has no hole", which it does not measure. A server that stalls for about 40 ms misses the roll call, its standby sends, and the server then takes the player back.
Each change of sender is a leap of at least 2,048 in the sequence, [by design](../../decisions/webrtc-failover.md#two-servers-one-key). Chromium takes a leap for a restart of the stream, and counts no loss, once the next packet follows it.
If the standby sent a single packet, that one is counted as received and never as expected.

**Evidence.** Chromium on three cores, with the player's server stopped for 35 to 220 ms at a time: of 79 takeovers, the 27 with one packet between the leaps each lowered the figure by one, and the others left it alone.
No sequence number came twice or out of order. In 215 more takeovers, beside two busy loops, no frame was missing. After such a takeover, dropping one packet on purpose brought the figure back to 0, so the old assertion also passed with a real hole.

**Fix.** The relay is unchanged. `Studio.assertNoHole` reads the sequence number of every packet that the player accepts. Each step must be 1, or else wider than the replay window while a standby has counted a takeover.
It was seen to fail for the dropped packet and for a leap with no takeover counted, and to pass where the figure was -1.

**Rejected, and not built.** A later takeover would lengthen the gap at every real failure. A standby that always sends two packets would add a datagram only to correct one browser's statistic.

**Cost.** None. An application that shows `packetsLost` may see it below zero, which RFC 3550 allows.

**Test.** The first test in `web/test/relay.test.ts`, and `packing.test.ts`.
