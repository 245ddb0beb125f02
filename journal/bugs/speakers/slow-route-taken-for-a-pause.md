# A route that gained a delay was taken for an encoder's pause

**Found by.** A model-run test of the browser client, in which a caster's UDP gained a second of delay while its WebSocket stayed quick.

**How it showed.** The WebSocket took over, and 3 s later the delayed connection took the air back. Listeners heard a second again, and from then on everything 1,023 ms old. The caster was told `onAir`.

**Cause.** Late packets that keep pace with real time were dated afresh, as those of an encoder that has paused must be. By the packets alone the two cannot be told apart.
The allowance of 1% for a slow clock did the same more slowly: it made up a second in 100 s.

**Fix.** The route is measured, and only the lag beyond its delay is forgiven, at once or as drift.

- A WHIP connection gets an ICE check each second, and one at once when its stream falls behind. The answer comes by the audio's way, so its round trip, less the least so far, bounds the route's delay. A sender that has ever answered is dated afresh only after an answer.
- Any other sender is still believed at first. Its next RTCP sender report shows whether the transit has grown, and that much of what was forgiven since the last report is taken back. A growth that the packets have not had is a step of its wall clock, and is ignored.

A model-run test of this fix found that a report which was caught in a stall left its delay behind, so the next pause lost 4 s of timely speech. Each packet now bounds the delay by its own lag: `RtpStreamTest.aReportThatWasCaughtInAStall…`.
It also found that a pause of 0.6 s and a step back of 1 s, between the same two reports, silenced an encoder for good. The growth was then only capped by the lag, and is now ignored if it exceeds that.

| Option | Why not |
|---|---|
| A source that was dated afresh never takes the air back | A lone source is still played late |
| Wait for a sender's report before forgiving | ffmpeg sends one in 5 s, so each pause would cost that much |
| Compare the report's clock with ours | Encoders' wall clocks may be wrong by any amount |

These were argued, and not built.

**Cost.** One check a second for each WHIP source. After a pause, a browser's first packets wait one round trip if that is over 50 ms. Audio on a route that has become 250 ms slower is now `late`, where it passed for fresh.

**What cannot be mended.** A sender that answers no checks is late until its next report, and for good if it sends none: packet n arrives at 20n + 1000 ms whether the encoder or the route lost that second.
The reverse holds for a sender whose clock loses no more than the length of a pause between the same two reports. It [sends just what a slower route would](clock-that-stops-with-capture.md).
A stream whose very first packets are a backlog arrives just like a file whose start is read at once, as ffmpeg does by default. Refusing either would silence encoders that work today.

**Test.** `DelayedEncoderTest`, in which 3,950 and 4,000 packets were played late, and `RtpStreamTest.aReportShowsThat…`. The two cases that remain are expected failures in `RtpStreamTest`.
