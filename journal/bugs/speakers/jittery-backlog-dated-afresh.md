# An RTP backlog that drained with jitter was played up to 3 s late

**Found by** a model-run test of the clients and connectors.

**How it showed.** A link stalled for 3 s, and drained at twice real time with 40 ms of jitter. Listeners played 80 to 168 old frames.

**Cause.** The pace was judged over 50 ms, again and again, until jitter made one such stretch look like real time.

**Fix.** If the packets have over 5 ms of jitter the first stretch is 150 ms, the pace must be within a third of real time, and each stretch that shows a rush doubles the next, up to 1.2 s. Watching every pause for 150 ms failed the promise that a break costs under 100 ms. A backlog that drains more slowly than that is still taken for a pause.

A later model-run test of the clients found that the doubling cost a gated encoder up to 27% of its speech, with 40 ms of jitter: each pause failed a watch, and phrases were shorter than the next.
Now a further pause doubles nothing, a long pause starts the watch afresh, and [short breaks](full-link-dated-afresh.md) need no watch. A phrase of under 150 ms between two long pauses is still lost on such a link.

The risk is a full link whose jitter feigns breaks. Of 3,500 simulated links that carried 60 to 90% of the audio with 40 ms of jitter, about one in ten had some audio played late while breaks had to explain 100 ms and half of the lag.
With 150 ms and two thirds it was 19, and eight gated encoders lost 8 of 16,000 packets.

Two more rules were built, and tried on 4,000 full links and 500 gated encoders. Each only trades one harm for the other, so neither was kept. `RtpStreamTest.norOneWhoseJitterFeignsBreaks` is one of those links, and is expected to fail.

| Rule | Links with audio over 520 ms old, at 40 and 80 ms of jitter | Gated packets lost, of a million |
|---|---|---|
| As it is | 52, 780 | 1,408 and 2,270 |
| Each packet after a break lags 15 ms more than each before it | 30, 340 | 1,408 and 6,296 |
| What was forgiven is taken back if the lag then grows by 200 ms with no break | 8, 528 | 1,506 and 13,745 |
| The same at 100 ms | 4, 380 | 25,007 and 27,192 |

**Cost.** The first packets after the pause of an encoder with jitter wait 150 ms, where they waited 50.

**Test.** `RtpStreamTest.aBacklogThatDrainsWithJitterKeepsItsAge` and `aGatedEncoderOnALinkWithJitter…`.
