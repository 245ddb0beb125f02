# An RTP encoder whose clock stops with its capture is taken for late (open)

**Found by** a model-run test of [the fix for slow routes](slow-route-taken-for-a-pause.md), which caused it. 0.4.0 read no reports, and played such an encoder.

**How it shows.** The encoder answers no ICE checks, and sends its reports to the audio's port. Its capture stops for a second, and so does the clock in its reports, as in a paused virtual machine. It is then `late`, and listeners hear nothing.

**Why no rule can tell.** Packet n then arrives at 20n + 1000 ms with the timestamp 20n, and each report arrives 1000 ms later than its clock says. An encoder whose route has gained a second sends the same bytes at the same times.
Its audio is 1000 ms old, and the first one's is fresh. Only a round trip differs, and plain RTP answers nothing.

| Option | What came of it |
|---|---|
| Believe a lag that has stood level between two reports, since a queue grows or drains | Built. The encoder was heard again after two reports, and so was the delayed route, a second late: `RtpStreamTest.aReportShowsThatALagWasTheRoutes` failed |
| Ignore a clock that keeps exact step with the timestamps | Not built. ffmpeg derives each report's timestamp from its clock, and a paused machine's clock is a true one |
| Ignore reports again, as 0.4.0 did | A slower route is played late for good. The brief allows missing frames, and no late ones |

So the audio is dropped, and the status says why.

**What brings it back.** A restart, or its clock being put right, by a step or a slew. Failing that, [the allowance for a slow clock](route-delay-forgotten.md) makes up 1 ms a second.

**Test.** `RtpStreamTest.anEncoderWhoseClockStopped…` is expected to fail. `soIsOneWhoseClockIsThenPutRight` passes.
