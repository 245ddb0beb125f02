# A WHEP player's two servers gave one frame two timestamps

**Found by.** A model-run check of the promises, which recorded what Chromium received.

**How it showed.** The docs said that a takeover repeats one frame, under the same timestamp. A standby that took over from a slow server repeated up to 18.
Their timestamps were equal, except in three cases. Within 0.1 s of the handshake they were 10 and 47 ms apart. Across a hand-off during a 340 ms pause of the server they were 2.5 ms apart.
A server that had been cut off for 4 s came back with one frame, 5 or 7.5 ms apart.

**Cause.** Within a take, a frame's timestamp follows from the speaker's clock, so two servers that agree on one of its frames agree on all.
The first frame of a take is placed by the time that has passed. Each server estimates that for itself, and the standby's estimate is off by the time that the last mark took to reach it.
The mark that went with the keys of a cohort's first player named no frame, so both servers took the running take for a new one. The standby also sent that player frames from before it had joined.
A server that had missed over 100 frames took the running take for a new one too.

**Fix.** When a cohort gets its first player, its timeline moves to the newest frame that the server has. The mark that goes with the keys names that frame.
A take stays the same across any number of missed frames, if the speaker's clock has advanced enough to hold them.

**Still open.** A take that begins after the last mark that reached the standby. These options were argued, and not built:

| Option | Why not |
|---|---|
| Date a mark by the link's clock, not by its arrival | The two estimates come closer, but can still round to different timestamps |
| Hold a take's first packet until the standby has its mark | It delays every hand-off, and a standby that is slow or dead must not hold up the audio |
| Have each frame carry a time that all servers read alike | It would be exact, but changes the frames of every hop |

**Test.** `WhepFailoverTest.aStandbyThatGotTheKeysLateStampsEachFrameAsTheOwnerDid`, in which the timestamps were 30 ms apart. `TimelineTest` has the long outage, and the open case as a known issue.
