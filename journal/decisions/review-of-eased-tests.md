# A review of the tests that were eased for 0.4.0

Several limits were loosened while 0.4.0 was built. A model-run review, by a reader who wrote none of those changes and ran nothing, judged each.

| Test | Verdict | State |
|---|---|---|
| `ShardsTest`: a stalled shard's gap, from 100 to 180 ms | The old limit was right. Cover should start for the late shard's listeners alone | Not restored |
| `AdmissionQueueTest`: the worst wait in a flood, from 1.1 to 3.1 s | The old limit was right. A lasting flood should refuse a join that has waited 1 s | Not restored |
| `AdmissionQueueTest`: sent on by 2.2 s, not 2.1 | The old limit was right | Restored, and passes |
| `RegistryOverloadTest`: prompt refusals | The old test was partly wrong, and the new one is weaker. It should ask for 30% of calls, or 90% of refusals | It asks for that too, and passes with 31% of calls |
| `EdgesTest` repeats a request after `overloaded` | The old test was wrong | Accepted |
| `BenchCommandsTest` warms up | The old test was wrong | Accepted |
| Timed tests run alone | No limit changed | Accepted |
| A WebRTC takeover may repeat 400 ms, not one frame | The old promise was right | Not restored, and listed as a bug |
| The independent check excused WHEP repeats, and turns with no name | The old rules were right, so its passes do not show that WHEP has no repeats | Its scripts are not in the project |
| It excused unwatched time while both recorders were down | The old rule was wrong | Accepted |

## Attempts to restore them

The old limits of `ShardsTest` and `AdmissionQueueTest` are back as expected failures, beside the eased ones.

Turning a flood's newcomers away after 1 s met the queue's old limit. But the doors then stopped only 1,108 of 1,660 visitors, where `JoinFloodTest` wants over 1,328. Counting those who had been turned away as still waiting changed nothing, nor did making them all rest. It was not kept.

Cover for one shard's listeners was not built. Standbys know their wards only by server, so a late server would have to name thousands of seats to them at each hiccup.
