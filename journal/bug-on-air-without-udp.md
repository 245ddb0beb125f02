# A browser speaker that had lost UDP was told that it was on air

**Found by** a model-run test in Chromium, which dropped the speaker's UDP and left TCP alone.

**How it showed.** `status.onAir` stayed true for 7.5 s after the room's last frame.

**Cause.** The status went by the grant and the brokers, and not by whether any audio came.

**Fix.** A WHIP or RTP source is not on air once it has had no packet for a second, and is again with its next. The same test now shows 1.1 s; the next status can be a second later.
On WebSocket, audio and status share one connection, so nothing changes there.

**Left.** The client turns to WebSocket only when Chromium gives the connection up, so the room is silent for about 10 s.

**Cost.** An encoder that sends nothing at all in its pauses is not on air during them.

**Test.** `SilentEncoderTest.isNotOnAirUntilTheyComeAgain`.
