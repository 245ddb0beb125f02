# Barriers and calls wait in queues

## The problem

The registry held 2,000 hand-offs a second. In a profile, `Barrier.onTick` was 35% of the leader's thread and `Calls.onProgress` 29%.
Both went through everything that was open at each report and each log entry, so the work grew with the square of the rate.

## Options

| Option | Result |
|---|---|
| Scan less often, and repeat messages less often | A prototype held 5,000 a second in one run of three, without HTTPS or audio |
| Several registries, with rooms dealt by name | Not built, since one registry reaches the target |
| **Wake a barrier or a call only for its own news or timer** | Chosen |

A barrier's news is the voters passing its version, a broker's answer, a change of its room's fences, or a change of any slot. The steps of the protocol did not change.

## What each change gained

These come from profiles on four cores of a busy machine, and from the simulation. The queues were not measured apart from the batches.

| Change | Before | After |
|---|---|---|
| Queues: the barrier's and the calls' share of the leader's thread | 35% and 29% | 25% and 2% |
| Queues, fence messages in batches and a log that gathers for up to 8 ms: the simulated peak, at 100 µs a datagram | 692 a second | 3,383 |
| An admin's signature is checked once, and TLS is native: HTTP's CPU for a call | about 300 µs, 57% of the samples in the token | about 120 µs, 6% |
| Repeats on common beats, and up to 4 ms of gathering: datagrams into the leader, 50 cells in five regions | 18,100 a second | 13,000 |

A `Schedule` was also proposed afresh every 25 ms, each time with another wait, so a slow log got more commands for being slow. Now only one is on its way.

## On 32 cores

`./stagecast bench handoffs --seconds 12 --warm-up 22`, one run each, before the common beats and the fix of [the window](registry-overload.md).

| Options | Completed a second | p99 | Remark |
|---|---|---|---|
| `--rooms 50000 --rate 5000 --talking 4000` | 5,000, held | 556 ms | The leader's thread was 96% busy. The final's slowest took 516 ms |
| `--rooms 5000 --rate 5000`, and `--rooms 8000 --rate 7500 --talking 6000` | no result | | Stopped at 85 s. The host took 17 to 23% of the CPU |
| `--rooms 8000 --rate 10000 --talking 8000` | 852 | 11.7 s | The host took 16% |
| `--rooms 3000 --rate 3000 --registry-cpus 0-2` | 2,373 | 1.2 s | Compilers took 1.5 cores in all, and the leader's thread got 40% of one |
| `--rooms 5000 --rate 15000 --registry-cpus 0-2` | 1,825 | 3.5 s | One leader, no failed call. The final took 1.2 s |

## The limit

A hand-off is three commands, three catalog entries and about twelve small messages. At 1 to 2 µs each that is 30 µs, or 30,000 a second for one thread (an estimate).
The leader took 190 µs at 5,000 a second, including its waking and sending. Its profile is flat: a third applies the log, a quarter runs barriers, and a fifth reads datagrams.
