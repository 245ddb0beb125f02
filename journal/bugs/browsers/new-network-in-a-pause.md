# A WebRTC browser that got no audio took seconds to notice a new network

**Found by** model-run tests of the browser client, in a network namespace with two links.

**How it showed.** A listener that changed networks in a pause of speech missed 2 to 5 s of what followed, and said `connected`. A caster confined to WebRTC silenced the room for about 2 s.

**Cause.** RTP has no beacons. A listener asked its server only once, as the audio stopped, and a WebRTC caster never did. After that only the watchdog of 2.5 s was left.

**Fix.** While it gets no audio, a listener orders beacons on the socket that follows its session. Asking for a status again and again was too slow, since a server answers that only once a second.
A later model-run test found the same in a monitor, which missed 1.6 to 2.4 s. Its second socket now orders beacons too: `monitor.test.ts`, "in a pause".
The same was tried for the caster, and undone. It noticed and had its new offers answered within half a second, but was still silent for 2.1 to 2.5 s. That wait is Chromium's: a fresh connection gets an address on the new network only 2,022 to 2,048 ms after the change if that link was already up, and after 510 to 519 ms if it comes up then.
In the second case the beacons cut the silence to 570 to 666 ms. Asking the server when `navigator.connection` changes, in place of beacons, was built too, and left 2,062 to 2,410 ms in the first case. Neither was kept, since the default of two transports costs about 500 ms in both.
With beacons, a TCP stall of 0.4 s made it replace a connection whose RTP was fine.

**Cost.** Six small writes a second on the HTTP thread for each WebRTC listener while its room is silent. If a server dies in a silence, its WebRTC listeners now connect again at once, and not over 3 s. Neither was measured with a crowd.
A stall of TCP for over 0.4 s in a silence looks the same as a lost network, so the listener connects again for nothing, while its old connection plays on. Only the UDP path could say otherwise, and it carries nothing then. `pulse.test.ts` has that as a known issue.

**Test.** `roaming.test.ts`, "though nobody speaks" and, as a known issue, "a caster on webrtc". `speaker.test.ts`, "a short stall of TCP".
