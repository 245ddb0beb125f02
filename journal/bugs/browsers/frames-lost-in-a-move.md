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

**Limits.** If the new server is more than about 190 ms ahead, the wait ends first. A listener that has moved to a quicker server is left with more audio queued, and its player then skips frames to shed that delay, as after any burst.
A browser client on WebRTC still closes its old connection at once, with what its jitter buffer holds. That was found by reading, and not measured.

**Test.** `web/test/move.test.ts`, in simulated time. Before the fix, a new cell that was 20 ms ahead cost one frame, and 150 ms cost eight.
