# CI on a busy host

**The problem.** Two of five full runs of CI failed while the hypervisor withheld up to a third of the CPU. A run took up to 45 minutes, and a void demo or rehearsal passed.

## What a third of the CPU looks like

In the final, a thread of top priority on each of 120 hosts with 8 cores noted its latest wake-up in each second.

| Cores stolen | Seconds | Median | p99 | Seconds with 50 ms or more | With 100 ms or more |
|---|---|---|---|---|---|
| 1 to 1.5 | 1,656 | 10 ms | 28 ms | 0.1% | 0 |
| 2.4 to 3 | 779 | 18 ms | 65 ms | 3.2% | 0.3% |
| Over 3 | 1,599 | 34 ms | 162 ms | 24% | 3.6% |

So a third of the time goes in slices that are too short to break a limit of 500 ms, and too common to void. Tests must pass through those by waiting for events. Only the rare long stall can void a window, and the window must be short.

## The design

`Suite` starts `StallRecorder`, a JVM of its own in the real-time scheduling class, with a sleeping thread on each of the suite's cores. A stall is a wake-up that is 100 ms late, or delays that add up to 500 ms in a second.
A timed test hands `Window.measure` a trial. The trial asserts safety and returns its figure. If a stall touches the window or the second before it, the figure is thrown away unseen, and the trial runs again: 12 times or 8 minutes at most, after which the test fails.

| Option | Verdict |
|---|---|
| Run a failed test again if there was a stall | It keeps passes from stalled windows, and hides a fault of order that a stall provokes. Not built |
| Void a whole test or suite | At 3.6% a second, a test of a minute is clean one time in nine. Not built |
| Void at 50 ms, or at a third of a second in each second | With over 3 cores stolen, a window of 26 s would be clean one time in a thousand, or never. Not built |
| The drill's `StallWatch` | It has the audio threads' priority and shares a JVM with busy threads, so the tests' own load could excuse them. It also needs the built product. Its 100 ms are kept, and its loop is written twice |
| **A JVM under `chrt --fifo`** | Chosen. 40 spinning processes at nice -20 on 4 cores gave no stall |

- **The rehearsal** has a window for each step, of 4 to 20 s. A step cannot be undone, so whole shows are played, six at most, until each limit has held in a clean window. Any failure in a clean window ends it.
- **The demo** is one window of 26 s. If a drill's own clients fell behind, its judge voids it, and it is also played again. That is the one void that the watchdog does not decide. A demo that was void in that way used to pass.
- **Benchmarks** count who was served, so only a stall of over 400 ms voids one. A wrong answer always counts.
- **Conformance and the C library** assert no time on real processes, so they have no window.

## Each limit and its twin in virtual time

| Real time | Limit | Twin |
|---|---|---|
| `PlayerEndToEndTest`, Android, both released players: a killed server | 500 ms | `TranslatedClientTest.aPlayerIsSilentForUnder500Ms…`, by UDP, NAT64 and tunnels |
| `AnyNetworkTest`, Android, both released players: a new address | 500 ms | The same |
| `AnyNetworkTest`: a new network without UDP | 1,500 ms | **New:** `TranslatedClientTest.aPlayerAndAMicrophoneThatAreTold…` |
| The demo | Gap 500 ms, p99 250 ms, 99.9% delivered, 10 s of stale sends | **New:** `DrillTwinsTest`, from the same file |
| `DrillOnHostsTest` | Gap 500 ms, 20 listeners, 5,000 frames | **New:** `DrillTwinsTest`, from the same text |
| The rehearsal: listeners and servers come and go | Gap 500 ms, no frame lost | **New:** `LeavingTest.listenersHearNoGap…`, with 100 ms |
| The rehearsal: a mixer and a recorder are killed | Gap 500 ms, a voice absent 500 ms, length to 100 ms, silence 1 s after the end | **New:** `RecordedStageTest.noVoiceIsAbsent…` |
| `RecordingEndToEndTest` | Length to 30 ms | None so close: `RecordedStageTest` has 50. It compares the file with the relay's own stamps, and has no window |
| `SwarmTest`: the kernel's stamp of an arrival | 250 ms | None: the simulation has no kernel. It has a window |
| `FailingDiskTest`, `WebhookTest`: pauses before a retry | At least 3 s and 1 s | A stall only lengthens them |

The Android app's and the Java player's threads have no twin. The twins run the same machines and jitter buffer, through the C library's core.

## Set-up

| Test | Cause | Change |
|---|---|---|
| `AcknowledgementsTest.aNewLeader…` | Repeated under stolen time, with the same message. It held both disks and then asked for the leader over new TLS connections. It saw none, and with those disks none could be elected | It reads the leader directly. A try in which that leader loses its term is spoilt, pass or not, and a new group is tried |
| `FailingDiskTest.saysWhose…`, `SlowLinkTest.aNewcomer…`, `FellowsTest` | By reading, they need one leader throughout too | The same helper. A bug could depose the leader in the first two, so they fail at the third election that no stall explains |
| `ShortestPathTest` | Not repeated. By reading, it waited 30 s for a node that may wait 32 s before it tries AF_XDP again, and its far side ended after 100 s | It waits for two such tries, and the far side lives 240 s |

## The lanes

The simulations need 115 minutes of CPU, but Maven tests one module after another, so they took 13 minutes on 26 cores. The last phase used 9 cores of 32.
Now `system-tests` runs beside the other modules, and no lane waits for the Java tests in real time, which mostly sleep. The browser suite starts when three of the four lanes have ended.
Simulations at idle priority beneath the timed suites would fill the cores better. But the watchdog would not see what they cost, so they have cores of their own.

## Measured

On 4 cores of a shared and busy machine. A process of the highest real-time priority on each core replayed the final's seconds with 2 to 3.6 of 8 cores stolen, 33% on average. "Stalls" adds 600 ms on all cores about every 14 s.

| Run | Stolen | Result |
|---|---|---|
| Before: the real-time tests up to `server` | A third | `AcknowledgementsTest` gave up waiting for a leader, as in CI. The rest passed |
| After: the four changed Raft classes, `ShortestPathTest`, `PlayerEndToEndTest`, and the timed tests of `AnyNetworkTest` | A third, and stalls | Passed. An election spoilt two Raft tries |
| The demo and the rehearsal | A third | Passed in 238 s with no void window. The worst gap was 180 ms |
| The players | A third, and stalls | Passed in 340 s. No stall met a window |
| Android | A third, and stalls | Passed in 425 s, with a void window measured again |
| The demo and the rehearsal | 600 ms about every 22 s | The demo passed at its second try. Stalled steps had gaps of 0.8 to 1.2 s. After three shows two limits still lacked a clean window, and the run was stopped. One was the recording's length, whose window then got shorter |
| The first benchmark, beside that run | The same | Six void windows in a row, since crowded cores made it about as long as the time between stalls. The seventh try failed with "the directory has no leader". A stall can cause that, so it is now measured again if there was one. That change has not been run |
| The other 14 benchmarks, and both drills on hosts | None, on crowded cores | Passed. Each drill was played twice, since its clients fell behind |
| The rehearsal, with the cell's nodes stopped for 0.8 s | None | Failed, for a gap of 1,071 ms |
| The same run, with a repeated frame planted inside a planted stall | None | Failed for the frame. That step's limits on time were void, though they held |

The whole of CI took 24 minutes on an idle machine of 32 cores, at 5a809436. It has not been run whole on a busy one. The quick suite took 80 s there, and 19 minutes of CPU where 10 is the aim. Its tests take about 4, so we suspect the start of up to 32 JVMs for each module.

## What is left

- The watchdog sees cores, not disks.
- A host that withholds half of a core for minutes gives no clean window, and CI fails as void.
- Untimed tests have no window. One that needs no election to happen can still fail in a stall of over 400 ms.
- With a third stolen and no stall, a voice was absent from the rehearsal's recording for 300 ms of the 500 allowed, while three servers started on those 4 cores.
