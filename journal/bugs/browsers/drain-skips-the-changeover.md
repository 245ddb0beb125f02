# In a real drain most WebRTC listeners skipped or repeated audio

**Found by** a model-run test that listened at Chromium's sound device.

**How it showed.** Five drains of eight skipped 100 to 120 ms, as in 0.4.0. A move to a cell that was 170 ms further from the speaker played 120 to 140 ms twice.

**Cause.** [The changeover](frames-lost-in-a-move.md#webrtc) read the old link's clock from its latest status. A listener waits up to 3 s before it dials, and after 2 s the standby has taken its session, which ends the statuses.
The old link was then closed at once. `changeover.test.ts` asks for a move without draining anything, so it never met that.
Mending that left the repeats as they were. The new track was disabled until it had caught up, but an element that is given it meanwhile plays it all the same. Only the decoded tracks had been measured before.

**Fix.** A link keeps the last `rtpOffset` that it was told, since the standby stamps its packets alike. That the old link still plays is read from its receiver. The element gets the new stream only 30 ms before that is due.
At the sound device, six moves to the far cell then had 0 to 2 frames heard in part twice, where they had 4 to 7. On a crowded machine, the moves of eight drains skipped 0 to 2 frames each.

**Cost.** If the speaker changes after the last status, the two links cannot be compared, and both run for 4 s before the client changes over.

**Test.** `hold-back.test.ts`, which drains the whole listener in simulated time.
