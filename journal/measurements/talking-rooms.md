# Talking rooms on 32 cores

The machine was a virtual one with 32 AMD EPYC cores, on a shared host. These runs came before [the last change to flows](../decisions/broker-threads.md#what-failed).

## One broker core

`./stagecast bench rooms --rooms N --seconds 5 --warm-up 14`, three times, with the three rows side by side on separate cores. The second row also had `--takeover`.

| Build | Rooms | Held | p99, ms | Broker, µs a frame | Bridge, µs a frame |
|---|---|---|---|---|---|
| [Before](../decisions/cheaper-brokers.md) | 2,500 | Twice, on a full core. The third run was stopped by my time limit | 14, 58 | 8.0, 8.0 | 2.6, 2.7 |
| After | 2,500 | Three times | 32, 29, 29 | 4.6, 4.1, 3.8 | 2.7, 2.6, 2.4 |
| After | 4,000 | Twice. The other run delivered 71% | 322, 36, 37 | 4.2, 3.8, 3.6 | 1.6, 2.1, 2.0 |

One earlier run with 5,000 rooms, on a broker that had the whole load while it was cold, delivered 66%. On this one lane the median latency rose from 5 ms to about 20, because speakers serve the lanes in turn.

A spare on one core took 9.3, 6.3 and 4.5 s to carry all of 2,500 rooms. It has never forwarded a frame.
In one run of 6.9 s on four cores of a busy machine, its first 3.5 s of work went to the cold broker thread (1.7 s), the compilers (1.0 s) and the key exchanges (0.2 s).
The benchmark's own speakers, which make all 2,500 key exchanges in one process, fell 2.7 s behind in that run, so part of the figure is the benchmark's.
On a busy machine, 1,000 rooms took 2.3 s, as 100 did.

## A finals night

| Scenario | Where | Result |
|---|---|---|
| `finals-night` | Simulation | Passed: the worst gap was 81 ms, p99 was 51 ms, and no frame was lost |
| An earlier `finals-night`, with listeners from second 0 | 32 cores, of which the host took 38% | Void: the clients never finished |
| `finals-night` | 32 cores, 23 busy on average | Void, since the clients fell 313 ms behind. It also broke its limits: 97% delivered, p99 333 ms, and a gap of 6.3 s after the bridge's crash. No frame was wrong |
| `finals-night-full` with 1,261 rooms | Simulation | Failed on one limit: a hand-off's silence of 574 ms, just after the bridge's crash |
| `finals-night-full` | Simulation | Stopped with no verdict. In 37 minutes it opened all 50,001 rooms, seated 51,600 listeners and reached second 5 of 18 |
