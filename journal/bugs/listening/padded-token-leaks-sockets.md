# A speaker's token with base64 padding got no answer, and leaked a socket

**Found by** a model-run stress test on real processes.

**How it showed.** WHIP never answered, `loop_errors_total` rose, and each try left a UDP socket open. WHEP took the same token.

**Cause.** The server's parser takes padding and the SDK's did not. The edge runs the SDK's speaker, and opened its port before the call that threw.

**Fix.** The SDK takes padding too. A token that it still cannot read closes the port, and gets 401.

**Cost.** None.

**Test.** `RunningNodeTest.admitsASpeakerWhoseTokenIsPaddedAndStopsWithoutABugBesideWebSockets`.
