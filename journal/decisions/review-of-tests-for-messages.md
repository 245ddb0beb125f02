# A review of the tests that changed with messages

This review is model-reviewed, by a model that wrote none of the changes. It read every change to an existing test, scenario, host list, mutant, rule of the judge, limit and promise from 07f420c59 to 7ee59a55b, and every later change to those that were new.
It ran none of them, so it does not say that they pass. Its own changes, marked in bold, have had no second reader.

## What existed before

No assertion, limit, seed or mutant was eased or removed. Level 1's frozen bytes and the base build are unchanged. The rig for many hosts is kinder, so its new runs cannot be compared like for like with the old.

| Change | Verdict |
|---|---|
| `night.toml` gives the registry five hosts of its own, and has 92 listeners' hosts for 96. The hosts' API clients begin at different members | Looser, as a workload. The sizing page asks for the same. `PlanTest` keeps its 7,500 listeners a host |
| `final.toml` has 120 listeners' hosts for 112, and `one-cell.toml` 20 for 19. Clients stay off the kernel's cores | Easier for the rig. The voice hosts, the audience and the limits are the same. `PlanTest` follows the counts |
| A trunk waits 12 or 6 ms, and a listeners' host of the final plays two cells | As strict. The wait counts against the relay. Nothing has measured whether it smooths a rush |
| `clock_error_ms` is the drift between two readings, 4 s apart, where it was that of the whole run | A smaller allowance, since the clocks now follow. It assumes a steady drift, and misses a step that is undone between two readings |
| `SimEdge` closes a socket whose opening throws `IllegalArgumentException` | Slightly looser. It is meant for the base build's unknown paths, but would also hide that exception in this build, until a listener went unheard |
| `EdgeRoutesTest` lists `/v1/messages` as guarded by a secret name | A new route. The other routes' checks are unchanged |
| `SimSockets` runs a channel's pending tasks before its timers | As strict |
| `SlowMachineTest`, `FarRegistryTest`, `ShortestPathTest`, `VoiceTuningTest`, `AccessNetworkTest`, `MachineLoopTest`, `PiecesTest` | As strict. The old cases keep their numbers, and new parameters have their neutral values |
| `MicrophoneTest`, `CLibraryTest`, `ApiTest`, `OpenApiTest`, `RandomUpgrades`, the sound check, `tools/deploy/run`, the nightly seeds | Stricter. They keep their checks, and add messages or a browser |
| `Rehearsal` plays through `RoomPlayback`, which wraps the jitter buffer | As strict, and now the path that players take |
| `Product` covers the formats of messages. `layouts.txt` was frozen again | Stricter. Level 1's own files still pin its bytes |
| `Stage`, `Taping`, `Phone`, `Show`, the browser tests' helpers, and the benchmarks' tests | Only moved or extended |
| Promises 1 to 11, and the limits | Unchanged. One row of the limits has a new name |
| The known issue of a paused broker is now one of full voice hosts | The same run, [explained](what-the-paused-broker-hid.md) |
| `speak` refuses `--live` beside `--rtp` or `--microphone` | A break. **Its step is now among the changelog's upgrade steps** |

## What was new, and then changed

| Change | Verdict | Does the reason hold? |
|---|---|---|
| A browser's captions through a kill were all held to 40 ms. Two of each listener's may now be 200 ms out (2c9b77928) | Looser | Mostly. The kill had been aimed at a word, and a cut word has no clear start. But the worst measured was 97 ms. The Java player had the allowance too, and lost it again after this review. It is a known issue, and `captions.test.ts` keeps 40 ms in simulated time |
| After a change of the delay, two of three captions are held to 40 ms and the third to 200, where each was held to 40 (1240744ce, dcfcf5bc5) | Looser | It eases a limit for a busy host: 2 of about 380 captions were 44 and 46 ms out. At first only the median had a bound |
| A message is too old at 6.4 s, where it was 5.4, and `MessagesTest` plants one of 7 s for 6 (4159cab1f) | Looser | No longer. The SDK has since come to drop a message at 5.2 s, so 5.6 would do. No page promises an age, and `MessagePathTest` covers that drop |
| A newcomer is owed the retained value after 3 s, where it was 1, and a message is overdue after 3 s, where it was 2 (the same commit) | Looser | Yes for lossy links, but it covers clean ones too. Only a goal holds a drill to "with the first audio". `MessagePathTest` does so in the simulation |
| A total that is too low is excused once any listener of the room has changed servers (7a75a703a) | Looser | Partly. A move can lose one batch, but it excuses any shortfall for the rest of the run, as a voice server's fault does. Totals that fall or are too high still count, and `ReactionsTest` has exact ones |
| A stall of the drill's host is taken off waits for messages, and excuses those on their way (1cf8a44a4) | Looser | Yes. The watchdog decides, as for frames, and a test bounds it |
| Totals and hands are not judged if a listener's record is missing (b99d8b09a) | As strict | Yes. Such a run is void |
| `FencedMessagesTest` cuts the reader's cell from the registry and the brokers, where it lost datagrams inside the cell | As strict | Its assertions are the same |
| `HandsTest` expects a refusal below level 2, where it expected an empty list | Stricter | Yes |
| `MessagePathTest`'s slow link, `RecordedMessagesTest`'s last message and the room page's test have more cases. `RandomMessages` and the mutants were only rearranged | As strict or stricter | Yes |
| `SlowBrokerTest` was removed | It went with [its design](a-slow-broker.md) | Yes. The known issue stays |
| P12 let any message be reported as missed, which was weaker than its page and its tests | **It now says that none is lost with one node** | `messages_missed = 0` holds drills to that |
| The page promised a fence at a hand-off's answer in every room | **It now excepts `fast` rooms** | That is what the code and `FencedMessagesTest` do, as for audio |

## What the new tests leave open

- `message_latency_p99_ms`, `caption_error_ms`, `retained_wait_ms` and `delivered_reactions` are only goals in both scenarios with messages, and no suite plays those two. A pass says nothing about these four.
- The judge checks no fence of a message in a `fast` room or on a stage.
- One new test is a known issue: a near voice's caption in a mix.

A script looked for an assertion in each new Java test, for new members that nothing uses, and for five lines that occur twice. Every test asserts, and no stub or dead member was found.
The browser client repeats the SDK's ordering of messages, its outbox and their limits in TypeScript, with no test that the two agree. `MessageEvents` repeats the callbacks of `ListenerEvents`. The product's new code was only sampled by eye.
