# A wait for audio that never ended was in no histogram

**Found by** a reading of the manual's own caveats.

**How it showed.** With the speaker lost for good, `listener_gap_ms` stayed flawless, or had no samples.

**Cause.** A listener reported only waits that had ended, and a server passed over a report in which nothing was played.

**Fix.** A wait is reported when it ends or when it passes 10 s, the histogram's last bound, and only once. A server counts a gap with nothing played.

**Considered.** Reporting the present wait in every report would count one outage several times, in several buckets.

**Cost.** The histogram's sum takes such a wait as just over 10 s. Older SDKs report as before, and a listener that reaches no server cannot report at all.

**Test.** `ExperienceTest.countsAWaitThatDoesNotEndOnceForEachListener`.
