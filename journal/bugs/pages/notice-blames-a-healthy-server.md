# The room page blamed a healthy server for a move

**Found by** a model-run test of the room page in Chromium.

**How it showed.** After its server was killed, a listener moved twice, and the notice said that the second server had gone out of reach.

**Cause.** A listener comes back by WebSocket and then returns to WebRTC, often at another server. The page took each change of server for a loss.

**Fix.** The return to WebRTC counts as part of the same move. The second connection itself stays, since WebSocket is what makes the first one quick.
The page also blamed a server that had asked for the move, or that the listener had left to get a standby. It now blames one only if the client reported a loss, or had a standby and was not asked to move.

The detour itself was needless where the lost server also had the speaker. The audio then stops for 310 to 350 ms, and a listener whose socket had closed gave its connection up after 250 ms of that.
It now waits as long as it would for an open socket's answer, which is 400 ms or more. If the speaker pauses just then, it still takes the detour.

**Cost.** A browser that closes its sockets at a change of network notices that 150 ms and a round trip later, and so as late as one that does not.

**Test.** `route-news.test.ts`, and `pulse.test.ts`, "also had the speaker". `voices.test.ts` repeats the kill in Chromium.
