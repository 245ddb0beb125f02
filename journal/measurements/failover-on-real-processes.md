# The roll call on real processes

[The roll call](../decisions/roll-call.md) was designed in the simulation. These are its runs near capacity, beside 0.1.0 (a063782), with `tools/capacity/measure` on an otherwise idle virtual AMD EPYC machine of 32 cores.
0.1.0 played the same files, less their `[goal]`, with `--frames-per-datagram`. No run was void or set aside, none had a violation, and nobody was evicted.
Load is the servers' cores' busy time in the 3 s before the first fault. "Withheld" is the share of the time, or the seconds, that the host took from those cores. Lag is the simulated clients'.

## The second series

At 5041679, after [three attempts on the goals](../decisions/a-server-that-comes-back-empty.md), which also has the runs between the two series. It is `tools/capacity/compare`, in the order of the table.
That script held the rule for a void run beforehand. The audience comes in 14 or 24 s, where it had 24 or 40; the faults are as far apart as in the first series.

| Build | Path, frames | Load | Withheld | Lag, ms | Gap in ms: paused, deaf, vanished, killed | Worst of the run | Frames lost | Frames a datagram |
|---|---|---|---|---|---|---|---|---|
| 0.1.0 | UDP 1 | 68% | 0.03% | 23 | 89, 71, 89, 89 | 89 | 0 | 1.03 |
| new | UDP 1 | 71% | 0.04% | 34 | 72, 89, 70, 87 | **103** | 0 | 1.00 |
| 0.1.0 | UDP 3 | 77% | 0.04% | 23 | 156, 118, 163, 198 | 198 | 0 | 3.45 |
| new | UDP 3 | 82% | 0.04% | 123 | 184, 116, 152, 149 | **184** | 0 | 3.42 |
| 0.1.0 | AF_XDP 1 | 62% | 0.02% | 30 | 86, 70, 88, 89 | 89 | 0 | 1.01 |
| new | AF_XDP 1 | 67% | 0.03% | 42 | 82, 64, 72, 86 | 88 | **27** | 1.00 |
| 0.1.0 | AF_XDP 3 | 78% | 0.02% | 32 | 131, 105, 151, 219 | 219 | 0 | 3.34 |
| new | AF_XDP 3 | 87% | 0.09% | 55 | 131, 131, 153, 164 | **164** | 0 | 3.44 |
| 0.1.0 | UDP 1 | 65% | 0.02% | 28 | 88, 73, 99, 92 | 99 | 0 | 1.01 |
| new | UDP 1 | 63% | 0.07% | 28 | 73, 71, 65, 85 | 87 | 0 | 1.00 |
| 0.1.0 | UDP 3 | 75% | 0.17% | 34 | 131, 100, 155, 168 | 168 | 0 | 3.28 |
| new | UDP 3 | 78% | 0.17% | 30 | 130, 121, 126, 145 | 145 | 0 | 3.34 |
| 0.1.0 | AF_XDP 1 | 56% | 0.02% | 18 | 88, 66, 88, 91 | 91 | 0 | 1.02 |
| new | AF_XDP 1 | 74% | 0.08% | 90 | 83, 123, 82, 76 | **123** | **1** | 1.01 |
| 0.1.0 | AF_XDP 3 | 80% | 0.03% | 21 | 137, 111, 166, 189 | 189 | 0 | 3.50 |
| new | AF_XDP 3 | 84% | 0.02% | 93 | 180, 136, 147, 137 | **180** | **2,240** | 3.38 |
| 0.1.0 | UDP 1 | 62% | 0.02% | 20 | 88, 68, 89, 88 | 89 | 0 | 1.02 |
| new | UDP 1 | 70% | 0.02% | 32 | 73, 67, 70, 79 | 87 | **9** | 1.00 |
| 0.1.0 | UDP 3 | 71% | 0.05% | 24 | 128, 95, 157, 160 | 160 | 0 | 3.32 |
| new | UDP 3 | 78% | 0.03% | 29 | 115, 101, 120, 148 | 148 | 0 | 3.13 |
| 0.1.0 | AF_XDP 1 | 59% | 0.02% | 14 | 87, 67, 89, 89 | 89 | 0 | 1.01 |
| new | AF_XDP 1 | 62% | 0.01% | 33 | 87, 87, 66, 83 | 87 | 0 | 1.00 |
| 0.1.0 | AF_XDP 3 | 75% | 0.02% | 42 | 128, 142, 159, 190 | 190 | 0 | 3.31 |
| new | AF_XDP 3 | 81% | 0.03% | 35 | 136, 110, 140, 138 | 149 | 0 | 3.22 |

Five of the twelve new runs met their goal. The kill is no longer the weak point at three frames: it cost 137 to 164 ms, where 0.1.0 had 160 to 219. Standbys sent 1.3 to 1.6% of the audio, faults included.

Not explained:

- **Four new runs lost frames, and no run of 0.1.0 did.** We kept only these figures, so we do not know in which fault.
- The three runs with the most lag missed their goal for gaps, and lag is part of a gap. But the new clients lagged more in nine pairs of twelve, so it may be the SDK's own work.
- The same listeners load a new server more: by 5 points in the median pair. A delivery [costs 6 to 9% more](runs-up-to-0.2.0.md#against-010). Every pong now names [a spare](../decisions/spare.md), which we suspect and have not measured.

`cpu-overload-small` ran three times at once, on ten cores each, and passed: 2,468, 2,575 and 2,603 seated, every frame delivered, and gaps of 34, 33 and 35 ms.

## The first series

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
The 256 ms came 2.3 s after the kill, on a survivor. We [found the likely cause](../decisions/a-server-that-comes-back-empty.md) later.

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

[The manual](runs-up-to-0.2.0.md#against-010) has the second series' pairs. In the first series, the new build cost 0.85, 0.90 and 1.02 times as much with UDP at one frame, 0.96 and 1.00 at three, and 0.84 and 1.02 with AF_XDP.
Five pairs were planned, and there was time for three. In the first, three runs that also had to make their start cache were ended at our limit of 50 s with no figure:
both builds at three frames, and 0.1.0 with AF_XDP, whose partner cost 5.04 µs. A fourth run of 0.1.0, with no partner, cost 6.34, 2.10 and 5.06 µs.
