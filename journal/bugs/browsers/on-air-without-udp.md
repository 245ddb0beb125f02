# A browser speaker that had lost UDP was told that it was on air

**Found by** a model-run test in Chromium, which dropped the speaker's UDP and left TCP alone.

**How it showed.** `status.onAir` stayed true for 7.5 s after the room's last frame.

**Cause.** The status went by the grant and the brokers, and not by whether any audio came.

**Fix.** A WHIP or RTP source is not on air once it has had no packet for a second, and is again with its next. The same test now shows 1.1 s; the next status can be a second later.
That second also runs from the end of a WHIP handshake.
On WebSocket, audio and status share one connection, and a client may send nothing. But a second test found that a slow uplink had every frame dropped as too old, unnoticed. So it is off air after a second of such packets; that test shows 1.6 s.

**See also** [how soon the client then turns to WebSocket](caster-without-udp-waits.md), and [an uplink that stalls](../speakers/on-air-while-uplink-stalls.md).

**Cost.** An encoder that sends nothing at all in its pauses is not on air during them.

**Test.** `SilentRtpTest`, and `SilentEncoderTest.isNotOnAir…`.
