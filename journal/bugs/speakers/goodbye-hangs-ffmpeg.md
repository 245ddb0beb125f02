# The node's DTLS goodbye hung ffmpeg

**Found by** a model-run test, in which ffmpeg 9.0.2 ran under a supervisor and lost its uplink for 10 s.

**How it showed.** ffmpeg sent nothing and did not exit, so the room stayed silent. The end of its room did the same.

**Cause.** The node ends a session after 8 s of silence, and sent `close_notify`. [Any record after its handshake stops ffmpeg](whip-repeat-stops-ffmpeg.md).

**Fix.** An encoder whose offer says `a=setup:passive`, as ffmpeg's does, is sent no goodbye. [Nor is an active one](goodbye-hangs-an-active-ffmpeg.md). ffmpeg exits when its checks have gone unanswered for 30 s.

**Cost.** Any other encoder with such an offer also learns of its end only from its checks. Browsers offer `actpass`.

**Test.** `SilentEncoderTest.isSentAGoodbye…`.
