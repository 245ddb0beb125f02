# Hand-offs beside faults can still leave over 500 ms of silence (open)

**Found by** adding `handoff_gap_ms = 500` to 150 of `drill fuzz`'s schedules, in the simulation.

The schedules as they are cannot bear that limit: most of their holders stop at the call, which by design leaves 440 ms plus round trips. With
`holder_talks_on` and without `deposed_keeps_sending`, 18 of the 150 were over it.

| Schedules | Gap | Cause |
|---|---|---|
| 15 | 0.6 to 2.4 s | Each came in a fault of a whole cell, and names a listener of that cell. The measure does not leave those out, as `gap_ms` does. Not traced |
| 1 (117) | 619 ms | The registry's leader was 716 ms slower each way, between the promises and the commit |
| 1 (104) | 705 ms | The leader had lost its disk. Not traced |
| 1 (120) | 620 ms | A second grant called the first successor's turn off, and a broker that had just restarted counted 420 ms from its start |

So the limit is not yet in the fuzzers. The last case could be mended by keeping that turn, and moving its deadline up to the other lane's; that is not built.

**Tests,** both expected to fail: `HandoffSilenceTest.carriesOnThroughASecondGrantJustAfterABrokerRestarted` and `staysUnder500MsWhenTheRegistryIsLostAfterThePromises`.
