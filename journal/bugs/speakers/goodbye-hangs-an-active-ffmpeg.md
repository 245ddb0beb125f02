# The goodbye still hung ffmpeg with `dtls_active`

**Found by** a model-run test of the clients, with ffmpeg 9.0.2 and `-whip_flags dtls_active`.

**How it showed.** After 10 s without its uplink, or at its room's end, ffmpeg sent nothing and never exited, so no supervisor started it again.

**Cause.** [The first fix](goodbye-hangs-ffmpeg.md) withheld the DTLS goodbye only from offers that say `a=setup:passive`. With that flag ffmpeg says `active`.

**Fix.** Only an offer that says `actpass`, as a browser's does, is sent a goodbye. On real processes six of six now exit.

**Cost.** Any other encoder that insists on being active learns of its end only from its checks.

**Test.** `SilentEncoderTest.isSentAGoodbye…`, whose new case fails without the fix.
