# A WebRTC browser that got no audio took seconds to notice a new network

**Found by** model-run tests of the browser client, in a network namespace with two links.

**How it showed.** A listener that changed networks in a pause of speech missed 2 to 5 s of what followed, and said `connected`. A caster confined to WebRTC silenced the room for about 2 s.

**Cause.** RTP has no beacons. A listener asked its server only once, as the audio stopped, and a WebRTC caster never did. After that only the watchdog of 2.5 s was left.

**Fix.** While it gets no audio, a listener orders beacons on the socket that follows its session. Asking for a status again and again was too slow, since a server answers that only once a second.
The same was tried for the caster, and undone. It noticed and had its new offers answered within half a second, but was still silent for 2.1 to 2.5 s, probably until Chromium's WebRTC learnt of the new interface. And a TCP stall of 0.4 s made it replace a connection whose RTP was fine.

**Cost.** Six small writes a second on the HTTP thread for each WebRTC listener while its room is silent. If a server dies in a silence, its WebRTC listeners now connect again at once, and not over 3 s. Neither was measured with a crowd.

**Test.** `roaming.test.ts`, "though nobody speaks" and, as a known issue, "a caster on webrtc". `speaker.test.ts`, "a short stall of TCP".
