# A browser caster that lost UDP left its room silent for about 10 s

**Found by** a model-run test in Chromium, which dropped the speaker's UDP and left TCP alone.

**How it showed.** The room was silent for 8.4 to 10.7 s.

**Cause.** The client waited for Chromium to give the connection up, and then for 3 s on a new one, before it turned to WebSocket.

**Fix.** The status says `unheard` once the node has had no packet for a second. If a later status still says so, and the browser has sent 25 more packets meanwhile, the speaker turns to WebSocket.
Its old connection sends on until the new one is up. Four real runs had gaps of 2.2 to 3.0 s.

In Chromium these stay on WebRTC: a muted track, a source that is suspended for 6 s, a page that is blocked for 2 s, breaks of 1.5 s in UDP or in the whole network, and `transport: "webrtc"`.
A backup that waits stays too, and takes over in 220 ms. No timer is involved, so a background tab should act alike; that was not tried. Nothing here leads back to WebRTC, so the client cannot flap.

**Rejected, and not built.** `onAir: false` as the sign: it is also false while the node's catalog and the brokers differ about the floor.
Turning at the first `unheard`: an interrupted microphone, or a short break in Wi-Fi, would put a caster on TCP for the rest of the show.

**Still open.** The gap is over 500 ms. To close it, a caster would have to send by both transports all the time.

**Cost.** A caster whose UDP is away for 2 to 5 s now stays on WebSocket, where it used to carry on by WebRTC. The status gains a field, which is absent in ordinary running.

**Test.** `web/test/lost-udp.test.ts`, whose second test is expected to fail, and `SilentEncoderTest.isToldThatItIsUnheard…`.
