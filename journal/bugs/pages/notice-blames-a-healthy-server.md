# The room page blamed a healthy server for a move

**Found by** a model-run test of the room page in Chromium.

**How it showed.** After its server was killed, a listener moved twice, and the notice said that the second server had gone out of reach.

**Cause.** A listener comes back by WebSocket and then returns to WebRTC, often at another server. The page took each change of server for a loss.

**Fix.** The return to WebRTC counts as part of the same move. The second connection itself stays, since WebSocket is what makes the first one quick.
The page also blamed a server that had asked for the move, or that the listener had left to get a standby. It now blames one only if the client reported a loss, or had a standby and was not asked to move.

**Cost.** None.

**Test.** `route-news.test.ts`. `voices.test.ts` repeats the kill in Chromium.
