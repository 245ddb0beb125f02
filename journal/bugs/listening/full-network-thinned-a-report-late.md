# A full network is thinned one report late

This is open.

**How it showed.** `SharedLinkTest.aFullNetworkBehindADeepQueue…`, which plays seed 190 of `network-overload`, went from a gap of 404 ms to 504, against a limit of 500.
The commit that added level 2 gives exactly that gap. It changes no audio path: a new cluster's first catalog gains the level's entry, which presumably shifts the random stream. The fault is older, since the build before it misses the limit on seeds 26, 32 and 68.

**Cause.** The queue grows by about 1 ms each millisecond, and reports wait in it. In the trace, a typical listener reported 32 ms, then 202 ms some 230 ms later, and 308 ms after another 200. The first is too small to count as a queue, and thinning takes two reports that do. So it begins when frames are about to expire.

**What was tried.** Unless a row says otherwise, a change applies only if most of a server's listeners have a queue and no standby can help.

| Simulated | Seeds | Worst gap: median, most | Over 500 ms |
|---|---|---|---|
| Before level 2 | 72 | About 430, 541 ms | 3 |
| **With level 2, as it is** | 24 | 435, 531 | 4 |
| A report that has grown counts the one before it as the queue's start | 48 | 387, 503 | 1 |
| The same, even if few have a queue | 24 | 404, 1,020 | 1 |
| Bundle six frames at the first large report, and thin as before | 24 | 428, 523 | 1 |

The [first change](full-network-thinned-a-report-late.patch) is the one to build on. It was not kept, because it costs frames after a short stall with slow requests: `GrayServerTest.slowRequestsAfterAShortStallThinNothing` missed two. The last passes seed 190, but its gain cannot be told from chance.
In a shortened scenario, always making the deepest cut changed nothing, and trusting one report of 230 ms left the median at 420 ms.

**Test.** The test is unchanged, and marked as a known issue. Most seeds pass, so an unrelated change may make it pass too, which proves no fix. Search with `drill fuzz scenarios/failover/network-overload.toml --seeds 200`.
