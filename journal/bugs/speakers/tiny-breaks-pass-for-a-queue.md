# Many tiny breaks in capture pass for a queue (open)

**Found by** a model-run test of the clients on real processes. WHIP and RTP streams whose capture lost 10 to 20 ms at a time, for 3 to 4% of the time, went silent for 12 s or more.

**0.4.0 played such a stream.** With a break of 10 ms in every 300 and jitter of up to 7 ms, it dated all 3,000 packets in time, and this build 853. With jitter of up to 2 ms, or breaks of 20 ms in every 500, both keep all.
The change that did it has not been found. Without the rule that jitter needs a longer watch, the count is still 853.

**Cause.** Their timestamps stand still in each break, so the lag grows by more than the 1% that a slow clock is allowed. Steps under 15 ms, or under the jitter, do not count as breaks.
The stream never keeps real time through a watch, so it is taken to wait in a growing queue, and is dropped once it looks 400 ms old.

**Why it is open.** By its packets it is just like a stream behind a link that carries 97% of it, whose audio is old. Counting smaller steps would play more of those late: jitter already feigns breaks now and then.
A check's round trip or a sender's report could clear the route. That has not been tried.

**Cost.** None, since nothing was changed.

**Test.** `RtpStreamTest.manyTinyBreaksCostNoAudio` is expected to fail.

**Later.** [Round trips now clear the route](../../decisions/lateness-at-the-source.md), which ended it for browsers and for WHIP encoders that answer checks. It is still open for plain RTP with jitter, and now also for pipes.
