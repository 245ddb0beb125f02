# A rebooted RTP encoder was late for good

**Found by** a model-run test of the clients on real processes. [The fix for slow routes](slow-route-taken-for-a-pause.md) caused it.

**How it showed.** A plain RTP encoder with a fixed source port rebooted, and the clock in its reports came back behind: an uptime, or a wall clock that had lost 2 s. It was heard until its first report, and was then `late`.
Its new timestamps had to lie behind the old ones and its new numbers ahead, as in one restart of four.

**Cause.** Only a new address or reused numbers counted as a restart. The hours by which the timestamps had run back passed for a lag, so the report could put any step of its clock down to the route.

**Fix.** Timestamps that run back by over a second while the numbers rise are a restart, since no route does that. If the next report shows more delay than the route was known to have, or less than none, it begins a new baseline, which keeps that delay.

**What failed.** At first that report always began one. A model-run test found that a slow route which became quick during the restart then counted as slow for good (`soIsOneThatBecomesQuickAgain…`).
Then any smaller delay was believed. A model's reading found that a clock which came back ahead so hid a slow route, whose audio was played late (`aClockThatComesBackFarAhead…`, shown only in that test). A clock that is ahead by less than the route's delay still does. The price is that an encoder whose clock comes back ahead just as its route heals stays `late`. Each sends just what an encoder does that needs the opposite verdict. `norDoesOneThatIsAhead…` and `aRouteThatHealsAs…` are expected to fail.

**Still open,** each with a test that is expected to fail. If the clock also comes back behind, that hides the route's gain, and the encoder stays `late` (`evenIfItsClockComesBackBehind`).
A restart that reuses numbers begins a new route, so on one that is still slow it is played late (`aRestartThatReusesNumbers…`). The same real run showed that, for 1,497 frames.

**Not built.** Leaving only the jump out of the lag. The 5 s of the reboot are a lag too, and would still cover a clock that had lost 2 s.

**Cost.** A delay that the route gains between the last report before such a restart and the first one after it is not seen, as with any new stream.

**Tests.** `RtpStreamTest.aRebootedEncoderWhoseClockIsBehindIsHeard`, and `aRouteThatSlowsBeforeOrAfterARebootIsStillSeen` for what must not change.
On real processes, both encoders were then heard for 999 of their last 1,000 frames.
