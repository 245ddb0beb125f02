# A review of the tests that were changed for 0.6.0

A test may be replaced only by one as strict. This model-run review, which wrote none of the changes, read every change to an existing test, scenario, mutant and promise from 04d93751 to 73b324e1.
It read the diffs, and planted faults where it says so. It ran no browser and no real cluster.

## A stall of a listeners' host

The rule holds. Only the watchdog names a stall, and only on a host with no node. Order, age, bytes and fencing are checked before any time is taken off, and a run is void above 5%.

| Finding | Verdict |
|---|---|
| A stall in the speaker's pause was taken off the frames that were lost or concealed after it. With a stall of 500 ms in a pause, and 20 frames dropped a second later, `delivered` was 1.0 | Was looser. Now only speech that was on its way in the stall is excused. `OwnHostTest.aStallInTheSpeakersPause…` |
| The audit skips a read if the listener's own cell was silent, but counted it in `assignments_checked` | The skip is right, since the answer says that it may be stale. The count is fixed. No limit bounds the share of reads that go unjudged |
| The audit's sample now counts those who arrive in events, so it is smaller in such scenarios | It is the size that was meant |
| A stall of one core excuses the listeners of every thread on its host. The watchdog also takes a pause of the clients' JVM for a stall | Wider than it need be, but all of it counts towards the 5% |
| In a run that is void, `played_late` and `half_joins` leave it void and do not fail it | As before. Over 5% is one more way to get there |

## Timed windows in CI

Every limit has kept its number. `Window` asks the watchdog before it looks at the result, fails on anything that a trial throws, and fails if no window is clean.
With stubs for its twelve suites, `all` ran each of them on 32 cores and on 4, and exited 1 whenever any one failed or its runner was killed. Its groups of tests cover the old ones.

| Finding | Verdict |
|---|---|
| `rehearsal` in `tools/test/run` passed a show that exited 3 without any verdict. A stub showed it | Was looser. It now needs the last verdict |
| `SlowLinkTest` and `FailingDiskTest` tried again, up to 20 times, if their leader was deposed. The result decided that, and not the watchdog | The third election with no stall now fails them. That is still looser than one try: a bug that deposed the leader in half of the tries would pass 7 runs of 8 |
| `ShortestPathTest` waits 70 s for AF_XDP to return, where it waited 30 | Looser, and rightly: a node may wait 32 s to try again |
| `DrillOutcome` discards `half_joins` and `stale_send_s` with a void window, and the clients' own lag also voids one | Stricter than before, when a void demo passed |
| The rehearsal's `whole` is void only if it fails, and a stall of 400 ms explains it | Stricter than before, since a later show must now pass it |
| `AcknowledgementsTest`, `FellowsTest`, `BenchCommandsTest`, `AnyNetworkTest`, `SwarmTest`, and the players' and Android's trials | As strict |
| The simulated WebRTC tests and `DtlsSessionTest` run in virtual time | As strict or stricter |
| Every suite sets `STAGECAST_WARM_UP=off` | So no suite runs real nodes with the default |

## The browser tests

`timed` asks the watchdog whatever the result, and a test that is always void fails. The two checks for repeated frames run outside it. Every number is kept.

| Finding | Verdict |
|---|---|
| `eventually` does not count polls in a stall or in the second after it, so a wait can pass in a window that stalled | Looser only then, and only for waits of 5 s or more. The limits of 1 and 2.5 s are inside `timed` |
| "What a proxy answers in the relay's place" now tests a speaker, and no longer a listener | It covers something different |

## The WHEP limits of 0ef255c0

A takeover may skip 3 frames, or 5 at three frames a packet, where it could skip none.

- **It is needed.** With the skip taken out, 7 cases of `WhepRepeatsTest` fail. A standby cannot tell a dead server from one that it does not hear.
- **It is tight.** Of 16 takeovers, 8 skipped 2 frames and 8 skipped 3. At three frames a packet, 7 takeovers skipped 2 to 4, and the fifth is for a packet in which two frames waited.
- The limit holds for each takeover, and allows no loss between them. The gaps' limits are unchanged, and a rolling deploy must still lose nothing.

## The rest

No test that passed has been marked as a known issue, and no seed has changed.

| Change | Verdict |
|---|---|
| `docs/promises.md`: a newcomer on a lent seat waits again if its owner returns | A weaker promise, [made on purpose](no-cliffs-at-the-door.md#who-loses-when-the-silent-come-back), and [since withdrawn](seats-are-not-lent.md) |
| `scenarios/slow-machines.toml`, which is new: `gap_ms = 250` became 500, with `settled_gap_ms = 250` | Looser for phones, and for the first 2 s of a stay. The target is for clean links |
| `PanelTest` and two cases of `PaceTest` went with their mechanism | `SharedLinkTest` covers honest crowds, and now also listeners who only claim a queue. Nothing tests directly that a full network is forgotten once its crowd has gone |
| `HandshakesTest` no longer tests a full queue | It covers something different. The port's limit on connections now bounds the queue |
| `LateServerTest` checks that hellos waited only in a new, longer case | The limit of a second is unchanged |
| `EcdsaTest` went with its class, and the mutant `overdue-seats` with its mechanism | Replaced by cases of `DtlsSessionTest`, and by `silent-seats` and `lent-seats`. Those two went with lending, and `overdue-seats` is back |
| Seed 190 of `network-overload` is no longer a known issue. `HostPlanTest`, `PlanTest`, `OwnLinkTest`, `RunningNodeTest`, `EdgeRoutesTest` | Stricter |
| Six remade mutants, and the other tests that were touched | As strict. `census-recount`, `dtls-goodbye`, `paused-registry`, `silent-seats` and `lent-seats` were run, and caught |

## A second model-run review, up to 5a809436

It only read. No test that passed in 0.5.0 is now an expected failure, and only links have changed in the promises.

| Test | Against 0.5.0 |
|---|---|
| The two fixes of the judge above, `KnownGapsTest`, and `recovery.test.ts` with `offers.test.ts` | Stricter |
| `CellCheckTest`, `TablesTest`, `StageRulesTest`, and the mutant `overdue-seats` | As strict |
| `PanelTest`, `LateServerTest`, `HandshakesTest` | Their successors cover something different. The cases of delayed reports and of a full queue have none, and one count in `HandshakesTest` may now be 0 |
| `PaceTest` | Looser. `aLateReport…` and the gray server's case of a forgotten network have no direct successor |
| `SlowLinkTest`, `FailingDiskTest` | Looser. They pass after two elections that no stall explains |
| `ShortestPathTest` | Looser. It waits 70 s, and not 30 |

It also noted that one restored ticket is enough for a server to suspect a rejoining crowd, and so to hold back a slow newcomer's pongs.
