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

**Test.** `WhepFailoverTest.aStandbyThatGotTheKeysLateStampsEachFrameAsTheOwnerDid`, in which the timestamps were 30 ms apart. `TimelineTest` has the long outage.

## A take that begins after the last mark

A mark leaves after its packet, and not at all while the sending thread is stalled. So one crash or pause could leave the standby to place a take that the player had already begun.

**Fix.** Whichever server begins a take tells the other its place first, in a message of its own. It waits for no answer, only for the end of its loop's turn, when its datagrams leave.
That costs one datagram for each cohort and take. A server that has placed a take too goes over to the other's clock when it takes the players back.

| Option | Why not |
|---|---|
| A pure function of the frame: its place in the take, plus an offset made from its grant | A frame has no time that two servers read alike, so the timestamp would leap at each hand-off. Players are promised one that follows real time |
| Have brokers or bridges put a time in each frame | The two lanes would put in different times, and each server takes whichever copy comes first |
| Have the speaker put it in | Exact, but apps that are released and RTP twins cannot |
| Date a mark better, or round the estimates more coarsely | Two estimates can still lie on either side of a step, and a coarser step makes the error larger |
| Hold a take's first packet until the standby has answered | It delays every hand-off, and a standby that is slow or dead must not hold up the audio |
| Send the mark itself early | A mark stops a standby that plays, and covers frames that may never be sent |
| A standby skips the frames of a take that it was not told of | Nearly always the owner is dead and has not sent them, so this would cut off first words to prevent a rarer repeat |

These were argued, and not built.

The message can still be lost or late while the packet gets through. That does no harm now that [a standby skips what its owner may have sent](frames-sent-by-both-servers.md).

**Test.** `WhepFailoverTest.anOwnerThatDiesAsItSends…`, in which the timestamps were 10 ms apart, and `anOwnerThatWakesKeepsTo…`, 2.5 ms.
