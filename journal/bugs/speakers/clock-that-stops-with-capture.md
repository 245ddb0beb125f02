# An RTP encoder whose clock stops with its capture is taken for late (open)

**Found by** a model-run test of [the fix for slow routes](slow-route-taken-for-a-pause.md), which caused it. 0.4.0 read no reports, and played such an encoder.

**How it shows.** The encoder answers no ICE checks, and sends its reports to the audio's port. Its capture stops for a second, and so does the clock in its reports, as in a paused virtual machine. It is then `late`, and listeners hear nothing.

**Whether plain use gets there.** Not with ffmpeg 9.0.2, whose reports carry the machine's wall clock. That runs on when the process or its input stops. It sent to a real cluster, with its reports on the audio's port:

| What happened to ffmpeg | Frames heard in each 5 s afterwards, of 250 |
|---|---|
| SIGSTOP for 1 s or 8 s, with `-re` | 250 to 265, as it catches up |
| Its input pipe stalled for 1 s or 8 s | 247 to 252 |
| Its wall clock stepped back by 1 s | 247 to 252 |
| A stall of 1 s, and a step forward by 1 s | 248 to 252 |
| A stall of 1 s, and a step back by 1 s with it | 0 from its next report on, and the room's air was `late` |

So the wall clock must lose time between the same two reports as the capture does. No virtual machine was paused: the last row imitates that with libfaketime.

**Why no rule can tell.** Packet n then arrives at 20n + 1000 ms with the timestamp 20n, and each report arrives 1000 ms later than its clock says. An encoder whose route has gained a second sends the same bytes at the same times.
Its audio is 1000 ms old, and the first one's is fresh. Only a round trip differs, and plain RTP answers nothing.

| Option | What came of it |
|---|---|
| Believe a lag that has stood level between two reports, since a queue grows or drains | Built. The encoder was heard again after two reports, and so was the delayed route, a second late: `RtpStreamTest.aReportShowsThatALagWasTheRoutes` failed |
| Ignore a clock that keeps exact step with the timestamps | Not built. ffmpeg derives each report's timestamp from its clock, and a paused machine's clock is a true one |
| Compare each report's timestamp with its packets', which shows the sender's own lag | Not built. ffmpeg derives that timestamp from the clock that stopped, so it shows none, as on a slower route |
| Believe a lag that has stood for a minute, or is longer than any likely route | Not built. Whatever the limit, a route that passes it is played late, by the whole lag |
| Get a round trip out of the sender | Not built. A sender's report echoes only the streams that it receives, and ffmpeg's `rtp` output receives none. A ping would time its host, or a NAT, and not the audio's way |
| Ignore reports again, as 0.4.0 did | A slower route is played late for good. The brief allows missing frames, and no late ones |

Any rule sees the same input in both cases, so it plays both or neither. The audio is therefore dropped, and the status says why. WHIP has no such case, since it answers checks.

**What brings it back.** A restart, or its clock being put right, by a step or a slew. Failing that, [the allowance for a slow clock](route-delay-forgotten.md) makes up 1 ms a second.

**Cost.** None, since nothing was changed.

**Test.** `RtpStreamTest.anEncoderWhoseClockStopped…` is expected to fail. `soIsOneWhoseClockIsThenPutRight` passes.
