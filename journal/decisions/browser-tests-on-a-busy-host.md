# Browser tests on a busy host

Seven browser tests failed in one run of CI while the hypervisor withheld up to a third of the CPU. A test that times sound in Chromium cannot tell a stalled machine from a gap.

## Options

| Option | Why not, or why |
|---|---|
| Run a failed test again | It would hide a bug that shows in one run of ten |
| Void any test during which the machine stalled | Most of the 130 tests have no limit on time, and some last a minute. In the trace of stolen time, 3.6% of the seconds of a host that has lost over 3 cores of 8 have a stall, so a minute is rarely clean |
| Void only the part of a test that depends on real time | Chosen. `timed` marks that part, and the suite's watchdog decides, whatever the result |

A void run begins again, for up to five minutes, and a test that never gets a steady run fails. Each run is a subtest, so that its clean-up runs before the next.
We first meant to rerun void tests by name from the runner. But Node reports the others as skipped, which CI forbids, and each rerun would have needed a new cluster.

Duplicates and order are checked outside the timed part, so they count in a void run too. `eventually` keeps its limits, but does not count a poll in which the machine stalled.
That is what the tests that recognise speech needed: each poll records 2.4 s.

## Twins in simulated time

| Limit in a real browser | Twin |
|---|---|
| 500 ms for a WebSocket listener or a monitor whose server is killed or frozen, or whose clock steps | `gaps.test.ts`, whose standby plays only when it is asked to, the slower case |
| 1 s after a change of network | `gaps.test.ts`, with the same round trip of 50 ms |
| 2.5 s until a page knows that all servers are frozen | `gaps.test.ts` |
| 500 ms for a caster whose node fails | `speaker.test.ts` for the client, and the simulated tests of sources for the brokers |
| 25 ms skipped in a move on WebRTC | `hold-back.test.ts` |
| 500 ms for a stock player, and for a second encoder | The simulated WHEP and WHIP tests, since no client of ours takes part |

Chromium's own jitter buffer and ICE have no twin.

## What it costs

We stopped all four cores of the tests for 150 to 700 ms about every 20 s, which is worse than any host in the trace. `sockets.test.ts` passed.
Its longest test, with two timed parts of about 8 s each, needed five runs and 151 s. The other timed tests in it needed one run each.

## Recognising speech on a busy host

Of two full runs of CI on the same code, the second failed four browser tests, each waiting 20 s to recognise speech. Its browser suite took 871 s against 600, and the watchdog saw only one stall. So we were wrong that `eventually` is all that those tests need.

We reproduced it by stopping the six cores of one test for 10 to 45 ms about every 100 ms, which is no stall by the watchdog's rule. The sound was as loud as ever, but its likeness fell from 0.95 to between 0.35 and 0.62, where 0.8 is required. The product of 0.5.0 failed alike.
The next run of CI failed one test in the same way.

We then recorded 72 stretches of 2.4 s from a stock player and both transports: calm, with 15% of four cores' time taken, and with 28%. The player stretches and shortens the speech, so its loudness no longer lines up with the original's. Even two calm stretches scored under 0.65.

| Measure | The right speech, under stalls | The other speech | What it wrongly accepts |
|---|---|---|---|
| Correlation of loudness, limit 0.8 | 0.32 to 0.97 | 0.34 to 0.54 | Each frame played three times |
| Each voice's pitch, our first plan | Not built | | Any sound of that pitch, such as a stuck loop |
| Spectra's directions, aligned by dynamic time warping | 0.94 to 0.98 | 0.62 to 0.71 | 200 ms of speech and then silence |
| Spectra's distances, aligned likewise | 0.94 to 0.98 | 0.57 to 0.65 | Silence, which fits any pause |
| The same, and a recording with over 40% of pauses is not judged. **Chosen**, limit 0.9 | 0.94 to 0.98 | 0.57 to 0.65 | Each frame played three times, now and then |

The wait is still 20 s, and the other speech must still score under 0.8. `speech.test.ts` spoils the speech in nine ways that must be refused. A third of one voice's stretches are not judged, which costs one more poll.
The old measure also refused sound whose pace was uneven. No test meant to check that with it: gaps and skips have their own tests.
[A review](second-review-of-changed-tests-for-0.6.0.md#recognising-speech) found that half and twice the pace were accepted too, so the pace of the whole is now bounded, and twelve ways are refused.

## The fake microphone

With the new measure, the 22 largest test files ran on four cores of which 15% were taken in bursts of 10 to 25 ms. One test failed, and then failed in 11 runs of 11: a speaker that may use only WebRTC went off the air after half a minute.
Chromium's fake microphone leaves out the time for which its thread is held up, so its RTP clock ran slow, and the relay [took that for a queue](../bugs/speakers/tiny-breaks-pass-for-a-queue.md). That bug is known, and has its own test.
This speaker's microphone now repeats a block for each that was left out, and the test passed in three runs of three under the same bursts. The smaller files were not run under them.
