# Browser tests fail on a starved host (open)

**Found by** two full runs of CI, on a machine whose host withheld up to a third of its cores' time. The browser suite took 18 minutes, and one start of a cluster over a minute.

| Test | How it failed | Cause |
|---|---|---|
| A stage that follows a cue | The first status of the stage had nobody talking | It gave a cue of 5 s and then set the stage by two commands, each with a JVM to start. Once the cue has passed, the holder is rightly not talking |
| ffmpeg's speech through a hand-off | The RTP sequence had steps of 1,024 and 2 | The first was [a bug in the takeover](../browsers/owner-not-shut-out-after-a-hand-back.md). The second is not traced |
| A listener and a speaker outlive their tokens, on WebSocket | No speech was recognised in 20 s, before any fault | Probably the host. With Chromium's renderer stopped for 30 ms in each 130, the speech scores 0.6 of the 0.8 needed, and 0.95 as soon as that ends |
| A caster in a browser and one on an encoder | No member of the registry answered a command in 8 s | Not traced |
| The page behind nginx, on WebSocket | It showed no level for 20 s | Not traced. Stopping Chromium's processes in turns did not silence a WebSocket |

Later, on such a host, two more tests of `relay.test.ts` did not recognise speech in 20 s, each just after a node had been restarted. In further runs with the scores printed, audio always arrived. A score falls to 0.5 or 0.6 whenever the player stretches or conceals within the 2.4 s that are compared.

A third full run, on 6dd07995, failed seven browser tests and three of the Java tests in real time. The host withheld under 6% of the time while the simulations kept 20 cores busy, and 25 to 35% as soon as all suites that keep real time ran side by side.

| Java test | Cause | Change |
|---|---|---|
| `ComparisonsTest.aMemberThatDiffers…` | By reading: it wanted no member in doubt as soon as their lines agreed. But a sound member that has heard only the odd one is in dispute until the next comparison | It waits for that. The refilled member must be free of doubt at once |
| `SlowLinkTest.aMemberTakesALargeSnapshot…` | Its set-up needed about 1,700 small writes to compact three times, in 90 s | Larger writes |
| `ShortestPathTest.aNodeThatWasGiven…` | The node did not return to AF_XDP in time. Not traced | None |

**Fix.** CI no longer crowds these suites. The browser suite shares its phase only with the Java tests, and runs four files at once on six cores each, where it ran five on three. The other suites follow in a phase of their own, which adds about seven minutes. No limit of a test changed.
The cue's test calls by HTTP, and sends a call that gets 503 again under its key, as the API asks. A first version did not, and failed on `barrier_pending`.

**Left.** With that room, the browser suite passed while the host withheld 10 to 30%. One other test failed: `AcknowledgementsTest.aNewLeaderTakesWritesThough…` found no leader in its set-up. By reading, it blocks both members' syncs, so a leader that steps down in a stall has no successor. It has since been [repeated and fixed](../../decisions/ci-on-a-busy-host.md#set-up).

**Cost.** None in the product.
