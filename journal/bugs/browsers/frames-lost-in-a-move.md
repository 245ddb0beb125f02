# A drain cost a WebSocket listener frames

**Found by** a model-run check of the promises on a loaded machine. One browser client lost one frame while its cell was drained. That record is lost, so the cause below explains it, but is not proved to be the same.

**Cause.** A new server begins with the next frame that it gets, and the client closed its old link at the new server's first status. It lost every frame by which the old server was behind, whether through its cell's distance or a bundle that was not full.
Each link also had a player of its own, so the 60 ms that the old player held were never heard. A count of decoded frames does not show that.

**Fix.** The old link stays open for 400 ms, after which all that only it could bring is too old. Both links feed one player.
A frame of the new link that would leave a hole waits for the old link, for half of its remaining life at most.
The client answers the new server's first status only when the old link has ended, because within a cell that answer ends the old seat.

| Option | Why not |
|---|---|
| The new server sends all that it has kept, as a standby does | A server that has just subscribed to the room has kept nothing |
| Keep both links, and let the gate sort it out | The gate never goes back, so the new link's first frame would shut out the old link's last |
| Hold a frame for all of its life | If the old server stalls, the new one's frames would then be lost too |

**Numbers.** Ten listeners in Chromium, on a local cluster with `frames_per_datagram = 3`, one run each. Frames were counted at the decoder.

| Drain | Before | After |
|---|---|---|
| A cell | 3 listeners lost 5 frames | none |
| A server | 5 listeners lost 7 frames | none |

**Test.** `web/test/move.test.ts`, in simulated time. Before the fix, a new cell that was 20 ms ahead cost one frame, and 150 ms cost eight.

## A server that is far ahead

The wait ended first if the new server was over 190 ms ahead. It now lasts for as long as the old link brings frames.
The player also skipped frames to shed the audio that a move had piled up. It now cuts only frames that are 40 dB below full scale, so under unbroken noise the listener keeps the delay that it had before the move.
`move.test.ts` has a cell that is 280 ms ahead, and `playhead.test.ts` the rest.

## WebRTC

The client closed its old connection as soon as the new one was up. Each has a jitter buffer, so a siren in Chromium lost 126 to 235 ms in each of six moves. A new server that was far behind would have repeated some.

**Fix.** A status now says how the RTP clock stands to the speaker's, so the client can compare what its two receivers are playing. The new one plays unheard, and `jitterBufferTarget` holds it back until it is 30 ms behind.
The old one is then closed, and the new one is heard that much later. Its jitter buffer then makes up the delay by itself.

| Option | Why not |
|---|---|
| Change over in a pause of speech | A crowd's noise has none |
| Let the old link play out while the new one begins | The old server goes on sending, so both play the same words |
| The old server stops at a frame, and the new one starts with the next | Players share packets, which the two servers cut at different frames |

These were argued, and not built.

Five moves then skipped 9 to 21 ms. Opening the new link 10 ms sooner repeated 11 and 18 ms in two moves of five, so that was undone. By that spread a move can still repeat some 8 ms.

**Cost.** A move has a pause of about 30 ms, and both connections run for 1 to 2 s. After 4 s the client changes over as before, as it must in a browser that cannot hold its buffer back. So does a move between the two transports.

**Test.** `changeover.test.ts`, which listens to the decoded tracks. What the audio element itself puts out was not measured. `hold-back.test.ts` has the same in simulated time, and a browser that cannot hold back as a known issue.
