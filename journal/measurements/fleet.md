# Servers that join and leave together

`tools/fleet/run SERVERS CELLS LISTENERS` starts the servers as processes beside a cluster of `stagecast up`, with no start caches and only the quick compiler. It then seats the listeners, and 4 s later sends every joined server SIGTERM.

| Arguments | Machine | All had identities | All took listeners | The last stopped | Frames lost | Worst gap |
|---|---|---|---|---|---|---|
| `20 1 1500` | 32 idle cores | 2.9 s | 5.6 s | 1.8 s | 1 | 198 ms |
| `20 1 1500` | the same | 2.2 s | 4.8 s | 1.5 s | 0 | 210 ms |
| `200 6 600` | the same | not within the run's 70 s | | | | |
| `8 1 200`, clients of 0.3.0 | 4 cores of a busy machine | 8.0 s | 13.7 s | 2.4 s | 0 | 281 ms |
| `6 2 80` | the same | | 13.5 s | 1.4 s | 0 | 248 ms |
| `6 2 80` | the same | | 10.8 s | 1.9 s | 4 | 215 ms |
| `8 1 150` | the same | | | 1.7 s | 0 | 199 ms |
| `12 1 200` | the same | | | 2.8 s | 290 | 538 ms |
| `12 2 200` | the same | 18.3 s | 22.2 s | 3.2 s | 412 | 1,022 ms |
| `12 2 200` | the same | | | 2.2 s | 1,991 | 823 ms |

Three of the busy runs also measured the 3 s before the signal, and lost nothing then. So the departure causes the loss. Where it is lost was not found: the simulation loses nothing, even when servers stand still for 200 ms at a time.
One suspect is that each server asks 1,000 listeners a second to move, however many servers are leaving, though it has 20 s. Sharing that pace among them has not been tried.

The run of 200 used 1,600 s of CPU. Its logs were not kept, so it is not known whether it was only slow, or some servers gave up after their 30 s.
The registry's part is quick: 200 simultaneous enrolments by a script, over HTTPS on the 4 busy cores, took 1.2 s.

## With the moves spread

[The loss had a cause](../bugs/listening/servers-leaving-together.md). These runs came after its fix, on 32 idle cores.

| Arguments | All had identities | All took listeners | The last stopped | Frames lost | Worst gap |
|---|---|---|---|---|---|
| `20 1 1500` | 2.9 s | 5.7 s | 5.7 s | 0 | 120 ms |
| `20 1 1500` | 2.2 s | 4.9 s | 5.8 s | 0 | 65 ms |
| `200 6 600` | 52 s | 60 s | 8.9 s | 24,667 | 2,532 ms |

All 200 joined and left, though 88 had to repeat a call that timed out. The machine's load was 410, and it lost 32,216 frames in the 2 s before the signal too. So that run says nothing about audio: 200 servers need more than one machine.
