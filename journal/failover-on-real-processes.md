# The roll call on real processes

[The roll call](roll-call.md) was designed in the simulation. These are all its runs near capacity, beside 0.1.0 (a063782), with `tools/capacity/measure` on an otherwise idle virtual AMD EPYC machine of 32 cores.
0.1.0 played the same files, less their `[goal]`, with `--frames-per-datagram`. No run was void or set aside, none had a violation, and nobody was evicted.
Load is the servers' cores' busy time in the 3 s before the first fault. "Withheld" is the seconds that the host took from those cores. Lag is the simulated clients'.

## The alternating series

At 9c044142, in the order of the table. One later change to the SDK, for lossy links, is not in it.

| Build | UDP, frames | Load | Withheld | Lag, ms | Worst gap before the faults | Gap in ms: paused, deaf, vanished, killed | Frames lost | Frames a datagram |
|---|---|---|---|---|---|---|---|---|
| 0.1.0 | 1 | 75% | 2.9 | 21 | 40 | 91, 70, 87, 93 | 0 | 1.03 |
| 0.1.0 | 3 | 80% | 1.4 | 26 | 127 | 150, 120, 175, 177 | 0 | 3.38 |
| new | 1 | 71% | 0.1 | 18 | 37 | 80, 75, 94, **104** | 0 | 1.01 |
| new | 3 | 79% | 1.2 | 28 | 89 | 118, 121, 136, **256** | **49** | 3.29 |
| 0.1.0 | 1 | 71% | 0.9 | 22 | 36 | 91, 69, 91, 90 | 0 | 1.01 |
| 0.1.0 | 3 | 74% | 0.7 | 22 | 104 | 149, 100, 154, 175 | 0 | 3.19 |
| new | 1 | 66% | 0.2 | 22 | 35 | 83, 82, 78, 91 | 0 | 1.01 |
| new | 3 | 72% | 0.6 | 27 | 84 | 130, 94, **166**, 145 | 0 | 3.19 |
| 0.1.0 | 1 | 60% | 0.1 | 16 | 37 | 90, 75, 92, 89 | 0 | 1.00 |
| 0.1.0 | 3 | 69% | 0.2 | 18 | 87 | 151, 99, 150, 177 | 0 | 3.12 |
| new | 1 | 66% | 0.1 | 17 | 33 | 94, 81, 82, 88 | 0 | 1.01 |
| new | 3 | 74% | 0.4 | 28 | 91 | 141, 106, 123, **191** | 0 | 3.15 |

Each new run counted 20 absences, as four faults seen by five neighbours would give. Standbys sent 1.4% of the audio, faults included.
The 256 ms came 2.3 s after the kill, on a survivor. We did not find its cause, and have made no attempt yet on the goal at three frames.

## Earlier runs

The first five had their faults further apart: 18 s from the vanishing to the kill, where there are now 12. We shortened the files to fit more runs, which leaves the cell less time to even out.

| Build | Scenario | Load | Gaps, ms | Frames lost | Frames a datagram |
|---|---|---|---|---|---|
| 0.1.0 | `six-udp-1` | 71% | 91, 72, 87, 93 | 0 | 1.02 |
| 5679527b | `six-udp-1` | 72% | **104**, 62, 89, 89 | 0 | 1.01 |
| 0.1.0 | `six-udp-3` | 70% | 153, 95, 164, 159 | 0 | 3.15 |
| 5679527b | `six-udp-3` | 72% | 131, 92, 134, 153; once 145 with no fault | 0 | 3.15 |
| 5679527b | `cpu-overload-small`: 3,373 of 6,000 seated | | 39 | 0 | 1.00 |
| without the change below | `six-xdp-1` | 72% | 67, 84, 81, **106** | 0 | 1.05 |
| with it | `six-xdp-3` | 78% | 141, 142, 143, **193** | **737** | 3.41 |

In the last, the cell still sent four frames a datagram when the kill came. The survivors went to nearly six, and counted 768 deliveries that they had no time for.

## One stall counted twice

The first 104 ms came a second after the pause began, while the cell sent more frames a datagram. `Pace` raises its step after two late rounds. A round ended as the process woke, so one backlog could be seen in two.
A round in which the process stood still now starts again, once. The simulation showed little of this, so we compared real servers: 15,000 listeners, and ten pauses of 90 and 180 ms in turn.

| | Load | Gaps, ms | Pauses after which the bundle rose |
|---|---|---|---|
| Before | 83% | 90, 77, 88, 74, 76, 74, 74, 89, 74, 66 | 2 |
| After | 75% | 93, 74, 60, 88, 78, 88, 72, 69, 87, 75 | 0 |

That is one run each at different loads, so it shows no more than a direction. It may explain the gaps of 145 to 165 ms that rented machines had with no fault. This machine did not have those.

## A delivery's cost

[The manual](../docs/performance.md#against-010) has the pairs. Five were planned, and there was time for three. In the first, three runs that also had to make their start cache were ended at our limit of 50 s with no figure:
both builds at three frames, and 0.1.0 with AF_XDP, whose partner cost 5.04 µs. A fourth run of 0.1.0, with no partner, cost 6.34, 2.10 and 5.06 µs.
