# A browser caster that loses UDP leaves its room silent for about 10 s

**Found by** a model-run test in Chromium, which dropped the speaker's UDP and left TCP alone.

**How it showed.** The room was silent for 8.4 to 10.7 s.

**Cause.** The client waits for Chromium to give the connection up, and then for 3 s on a new one, before it turns to WebSocket.

**Tried, and undone.** The status said when the node had had no packet for a second. If a later one still said so, and the browser had sent 25 more packets meanwhile, the speaker turned to WebSocket.
Eight real runs had gaps of 2.2 to 3.0 s. A muted track, a suspended source, a blocked page, breaks of 1.5 s, a waiting backup and `transport: "webrtc"` all stayed on WebRTC.

A model-run test of that change found two casters whom it silenced for good and one whom it harmed, after a loss of UDP that WebRTC outlives:

- At a round trip of 400 ms every frame on WebSocket is too old. After 3.5 s without UDP the room got none of 1,500 frames, against all of them before the change.
- On a page whose content security policy forbids `data:` scripts the microphone's worklet does not load, and the client went on trying WebSocket.
- At a round trip of 250 ms with 3% loss, 64 to 70% of the frames were played on WebSocket, against 97% on WebRTC.

All come from giving up a connection that would recover for one that has not been seen to work. A loss of UDP that outlasts Chromium's patience still leads there: after 13 s without it, none of the far caster's 1,500 frames was heard.

**Still open.** A safe fix would keep the old connection until the new one is heard, and go back to WebRTC when it is not. Even that leaves over 500 ms, unless a caster sends by both transports all the time.

**Test.** `web/test/lost-udp.test.ts` and the last in `transports.test.ts` are expected to fail. The far caster has no test.
