# The runs of 0.1.0

These are the runs behind the figures that [performance.md](../../docs/performance.md) marks as measured on 0.1.0, with their commits. All came before [the roll call](../decisions/roll-call.md) and [trunks](../decisions/trunks.md).

## Which commit gave which figure

| Figure | Commit |
|---|---|
| The final, bundled; at one frame a datagram | 51146c9 with 83d86b2; 19b2091, before a rebase |
| 500 rooms on one server; the pause in a wave of joins | ac84fde; 8b9d8e8 |
| Start-up, except the demo and idling, which were later | 935c7a0 |
| The stampede on one machine; its JVMs' pauses | 875e221; cf3014b |
| Joins at one voice server; at one directory | c754019; 799e151, on 30 cores |
| 10,000 rooms; 2,000 rooms | d89ae6c; 799e151 |
| Fan-out beside Mumble; faults near capacity | b4bf93a; 04e4b85 |
| The soak | 3f913f9 |
| The cells' rehearsals: the first four; the last two; the second runs | 9daa345; f78f5ee; 799e151 |
| The replicas' torture | bccd4d0 |

Run in turn with c754019, 69f3693 joined 1,710, 3,014, 2,614 and 2,409 a second at the same four rates. The tag `baseline` idled on 0.65, 0.48 and 0.39 of a core, not side by side with the later build.

## The final

One run each, of [this scenario](../../docs/results/final-0.1.0.toml). The bundled one had 141 machines with 690 cores, most of which played listeners or carried the machines' tunnelled network.

| | [Bundled](../../docs/results/final-0.1.0.json.gz) | [One frame a datagram](../../docs/results/final-unbundled.json.gz) |
|---|---|---|
| Listeners; how many crossed a network hop | 150,000; all | 100,000; 9,746 |
| Frames a datagram, repairs included | 2.8 | 1.0 |
| Voice servers | 42, each on a machine of 6 cores | 114, each beside its listeners on 4 or 6 cores |
| Other machines | 75 for listeners, 18 for directories and bridges, 5 for the registry and brokers, 1 for speakers | 18, 5 and 1 likewise |
| Frames played and checked | 940,095,000, with no violation | 627,706,443, with no violation |
| Worst gap; on clean links | 387 ms; 382 ms | 362 ms; 162 ms |
| Latency, p99 of the worst cell | 134 ms | 87 ms |
| Delivered; to the worst listener | 99.9999%; 99.64% | 99.9999%; 99.91% |
| All hear again when a cell rejoins; when one is lost | 3.2 s; 2.4 s | 2.1 s; 2.0 s |
| Audio to the departed stops after | 7.3 s | 7.2 s |
| Frames lost in faults | 207, all as the lost cell's listeners arrived | 0 |
| Cores used, on average | broker 0.3, bridge 0.5, directory 2.8, voice 18.8, registry 1.2 | 0.3, 0.6, 2.7, 42.6, 1.2 |

The machines had an MTU of 1,500, and speeds that varied by up to a factor of two. Listeners were kept off the slowest.

## Why the final stopped at 150,000

That run took 141 virtual machines with 690 cores. At that rate the full size needed about 1,100 machines and 5,500 cores. We could rent at most 2,048 cores, and were given 789:
four requests were refused, and the three that enlarged the cluster were each met in part.

## A full cell's stampede

Each column is one run, and the machines differ, so they do not compare builds. The tenth has four servers with 5,000 listeners each.

| Until the last listener hears (limit 5 s, goal 3 s) | [At 6608c9a](failed/stampede-full-cell-mixed.json.gz) | A tenth of it, at 5f147d8 before a rebase | [At 83d86b2](failed/stampede-full-cell.json.gz), and at 41e3a99 |
|---|---|---|---|
| Machines; cores | 102; 488 | 11; 52 | 153; 789 |
| Listeners on other machines than their servers | 53% | 43% | all |
| A plain rejoin | 4.3 s | 3.1 s | 2.8 s, 2.6 s |
| With the directory's leader killed | 4.4 s | 3.4 s | 3.3 s, 3.2 s |
| With half of the servers replaced by processes started at that moment | **6.8 s;** 95% in 5 s, 99.7% in 6 | 4.95 s | **5.4 s, 9.1 s** |
| Worst gap of a listener who was back already | 354 ms | 298 ms | 415 ms, **1,740 ms** |

None had a violation or a half-join. **Every run of the full cell fails with half of its servers replaced.** In the latest, each server shared six cores with 2,300 simulated listeners,
and the new ones opened their ports after 1 to 2 s and then ran cold.

## The other large runs

A run is void when its simulated clients fall 200 ms behind, or one [waits 500 ms for its key exchange](../../docs/drill-report.md). That wait was 20 ms in the bundled final that passed, and
299 to 410 ms in the others. [The journal](climbing-to-a-cell.md) has the causes, and more runs of the stampede.

| Scenario | Listeners; how many crossed the network | Commit | Result |
|---|---|---|---|
| The final's sequence, bundled | 240,000; all | 2377208 | The machines were out of CPU and network from about 185,000: 96.5% delivered, gaps of 10 s; void ([report](failed/final-240k.json.gz)) |
| The same | 200,000; all | 19b2091 | The slowest listeners' machines fell 1.5 s behind: 99.996% delivered, a gap of 1 s; void ([report](failed/final-200k.json.gz)) |
| The same | 150,000; all | 2f3aabb | **Failed:** after the rejoin one phone had a gap of 2.2 s, and one took 16.8 s to hear. 83d86b2 changed the SDK for it ([report](failed/final-150k.json.gz)) |
| The same, one frame a datagram | 100,000; 9,484 | d9dd233 | Met every limit, but the cluster was started too late; void |
| The same, bundled | 100,000; all | ced1b51 | Passed: gap 413 ms. One cell missed 3,805 frames while a broker was replaced, for a cause that we did not find |
| The same | 30,000; all | bae5a57 | Passed: gap 402 ms, no frame lost |
| The same | 100,000; all | 28320d2 | Failed: a gap of 920 ms on a lossy link after a voice server was killed. |
| `final-one-cell.toml` | 200,000; 113,159 | cda0701 | Filled in 59 s at p99 80 ms, and held through the hand-off and all six faults with gaps up to 421 ms. **Failed in the rejoin,** and void: 162,000 were seated after 13 s |
| The same | 200,000; almost none | bae5a57 | Failed from the killed voice server on, whose listeners filled their one host's network; void |
| `stampede-full-cell.toml` | 200,000; none | 9abe46d, ced1b51 | Filled at p99 61 ms. **One rejoin took 13 s, and two were unfinished after 20 s,** with 700 to 1,300 joins unanswered for over 10 s; void |
| The same | 200,000; all | 9abe46d | The listeners' network saturated at 195,000, and did not recover; void |
| The same, on hosts of 6 cores | 200,000; a third, and 6% | 6264470 | Out of CPU at 130,000 and 145,000; void |
| One cell of five servers, with a rejoin | 25,000; 19,914 | 8dd6dd4 | The rejoin took 11 s; void |
| `six-cells.toml`, one frame a datagram, listeners on two hosts | 12,000; all | 18ec5cf | Their network saturated, and half arrived; void |

## Browsers

One voice server on one core of a shared machine, at one frame a packet for 20 s, in turns with MediaMTX 1.17.1 on the same core. The rounds are from 850380c, and the row with standbys from 653f15b.

| Server | Listeners | Runs that held | CPU a delivery, µs | p99, ms |
|---|---|---|---|---|
| Stagecast, WHEP | 2,500 | 3 of 3, with every frame | 7.9, 7.9, 7.5 | 41, 46, 33 |
| MediaMTX, WHEP | 800 | 2 of 3 | 23.6, 23.2, 23.8 | 127, 33, 90 |
| | 900 | 1 of 3 | 22.0, 22.1, 21.7 | 97, 165, 286 |
| | 1,000 | 0 of 3 | 20.0, 20.0, 20.0 | 329, 306, 174 |
| Stagecast, WHEP, standing by for as many again (`--standbys`) | 1,500 | 1 of 1 | 9.0 | 22 |

Two more rounds at 51146c9 agree: ours held 2,500 in both (p99 26 and 22 ms), and MediaMTX 900 in one. In earlier series MediaMTX held 900 three times in a row, and 1,100 once in six runs.

With `--listeners 1000 --wave 1000 --seconds 22`, a thousand more players shake hands on the same core while the first thousand are measured:

| The process | Runs | The wave takes, s | The seated get | Their p99, ms | Their latest frame, ms |
|---|---|---|---|---|---|
| may raise priorities, at 653f15b | 3 | 17, 26, 15 | every frame | 19, 24, 17 | 38, 54, 40 |
| the same, in two earlier runs of 25 s | 2 | 19, 18 | every frame | 22, 31 | 42, 211 |
| may not, at 79427e6 | 1 | 19 | every frame | 22 | 40 |

## The soak's visitors

[soak.md](soak.md#who-heard-nothing) explains these.

| Heard nothing | Killed just then | Last seen | Visits |
|---|---|---|---|
| websocket | its own server | ConnectException | 10 |
| websocket | its own server | refused: overloaded | 1 |
| websocket | none | refused: overloaded | 7 |
| whep | cell-2-2 | sent elsewhere | 1 |
| whep | core-3 | sent elsewhere | 1 |
| whep | its own server | ConnectException | 7 |
| whep | its own server | IOException | 1 |
| whep | none | sent elsewhere | 4 |

## Against the baseline, and on four cores

The tag `baseline` is commit 9abe46d, which already had bundling, sender threads and AF_XDP. These are three alternating runs of each commit on an otherwise idle machine of 32 cores, several rows at once on separate cores.
Ratios are of CPU, b4bf93a over `baseline`. The cores' busy time was within 5% of the CPU.

| `bench fanout --seconds 8` | Frames a datagram | `baseline`: CPU; runs held | b4bf93a: CPU; runs held | Ratios |
|---|---|---|---|---|
| `--listeners 3000 --frames-per-datagram 1` | 1 | 6.54, 5.80, 6.31; two | 6.50, 6.66, 6.48; two | 0.99, 1.15, 1.03 |
| `--listeners 10500 --frames-per-datagram 1`, four cores | 1 | 6.67, 6.13, 6.27; all | 6.13, 6.54, 6.96; all | 0.92, 1.07, 1.11 |
| `--listeners 5000 --standbys --frames-per-datagram 3` | 3 | 2.43, 2.52, 2.42; all | 2.26, 2.48, 2.38; all, on at most 0.62 of the core | 0.93, 0.98, 0.98 |
| `--listeners 2500 --standbys --transport xdp --frames-per-datagram 1` | 1 | 5.15, 5.02, 5.09; all | 5.17, 5.14, 4.83; all | 1.00, 1.02, 0.95 |
| `--listeners 12000 --transport xdp --frames-per-datagram 3 --shared-sockets` | 3 | 1.37, 1.11, 1.08; two | 1.17, 1.19, 1.23; all, on at most 0.74 of the core | 0.85, 1.08, 1.14 |
| the fourth row with `--send-only` | 1 | 1.89, 1.97, 1.94 | 2.05, 2.15, 2.16 | 1.09, 1.09, 1.11 |

**A delivery is no cheaper than at the baseline.** The last row's difference did not recur in six more runs of each: 1.77 to 1.91 µs, and 1.63 to 1.99 at 3baf0db. Four cores held 3.5 times as many listeners as one, on 0.81 to 0.91 of each core, where the one was full.
The row of 12,000 has no standbys, and shared sockets are cheaper to deliver to.

With `--standbys --warm-up 20` as well, and 15 cores for the 24,000 clients, one core held 12,000 listeners at three frames a datagram in three runs of three at ac84fde. It took 0.85, 0.80 and 0.75 of the core
(1.42, 1.33 and 1.25 µs a delivery), with p99 at most 58 ms. A socket for each listener has not been shown at that size, since one process cannot open so many.

## Faults near capacity

```sh
tools/capacity/run udp 1 26000    # and xdp 3 78000, xdp 1 32000, udp 3 66000
```

Six voice servers have a core each, and 26 more cores run the other nodes and the listeners, whose round trips are 4 to 20 ms. The tool [measures each mode's capacity](../../docs/drills.md#voice-servers-at-a-known-load) and then drills at 80% of it, or 90% with bundling.
The goals are a gap of 100 ms, or 200 ms with bundling, and no frame lost. **0.1.0 has shown them in one mode of four.** No counted run failed, but the host was seldom quiet enough for one to count.

| Mode | Result, by [a rule](margin-in-a-failover.md#which-runs-count) that asks for three counted passes and no counted failure | Worst gap: counted; of all runs | Listeners; in the last series |
|---|---|---|---|
| UDP, 1 frame | **Met** | 90; 90 ms | 14,976; 19,840 |
| AF_XDP, 1 frame | Not shown: two counted passes | 91; 119 ms | 19,456; 22,848 |
| UDP, 3 frames | Not shown: two counted passes | 158; 274 ms | 45,144; 46,656 |
| AF_XDP, 3 frames | Not shown: none of five stairs was usable, so it was not drilled | | none; 57,456 |

These are all such runs, measured on 0.1.0, in 65 minutes on a shared virtual AMD EPYC machine. None had a violation. The rule's sizing and the rig's client threads were changed after [two series had failed](../decisions/a-survivor-stands-still.md#which-runs-count).
The capacities are 3 to 25% under those of an earlier day, and we do not know how much of that is the host.
Load is the servers' cores' busy time before the first voice fault. "Withheld" is core-seconds that the host took during the run, and counts as load. "Lag" is how far the simulated clients fell behind.

| Path, frames asked | Listeners | Frames a datagram | Load | Withheld | Lag, ms | Gap in ms: broker, bridge, server paused, server lost | Worst gap | Frames lost | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| UDP, 1: stairs | 19,760 | | | 28 | | | | | not used |
| AF_XDP, 3: stairs | 56,160 | | | 16 | | | | | not used |
| AF_XDP, 1: stairs | 24,320 | | | 12 | | | | | used |
| AF_XDP, 1 | 19,456 | 1.02 | 87% | 21 | 28 | 54, 47, 98, 93 | 98 | 0 | passed, set aside |
| AF_XDP, 1 | 19,456 | 1.02 | 85% | 26 | 23 | 52, 49, 100, 88 | **100.1** | 0 | failed, set aside |
| AF_XDP, 1 | 19,456 | 1.01 | 78% | 12 | 26 | 50, 40, 95, 91 | 95 | 0 | passed, set aside |
| UDP, 3: stairs | 44,880 | | | 72 | | | | | not used |
| UDP, 1: stairs | 18,720 | | | 44 | | | | | not used |
| AF_XDP, 3: stairs | 56,160 | | | 66 | | | | | not used |
| AF_XDP, 1 | 19,456 | 1.01 | 78% | 1 | 28 | 44, 39, 88, 90 | 90 | 0 | passed, counted |
| UDP, 3: stairs | 42,240 | | | 136 | | | | | not used |
| UDP, 1: stairs | 18,720 | | | 13 | | | | | used |
| UDP, 1 | 14,976 | 1.01 | 83% | 4 | 29 | 45, 43, 87, 88 | 88 | 0 | passed, counted |
| UDP, 1 | 14,976 | 1.01 | 86% | 6 | 36 | 53, 49, 89, 88 | 89 | 0 | passed, counted |
| UDP, 1 | 14,976 | 1.02 | 88% | 4 | 35 | 56, 49, 90, 88 | 90 | 0 | passed, counted |
| AF_XDP, 3: stairs | 56,160 | | | 19 | | | | | not used |
| AF_XDP, 1 | 19,456 | 1.00 | 84% | 6 | 279 | 63, 52, 93, 119 | **119** | 0 | void, set aside |
| UDP, 3: stairs | 28,866 | | | 101 | | | | | not used |
| AF_XDP, 3: stairs | 53,040 | | | 46 | | | | | not used |
| AF_XDP, 1 | 19,456 | 1.01 | 83% | 4 | 36 | 50, 41, 91, 88 | 91 | 0 | passed, counted |
| UDP, 3: stairs | 50,160 | | | 2 | | | | | used |
| UDP, 3 | 45,144 | 3.14 | 86% | 2 | 31 | 117, 141, 153, 152 | 153 | 0 | passed, counted |
| UDP, 3 | 45,144 | 3.12 | 83% | 2 | 41 | 110, 83, 128, 158 | 158 | 0 | passed, counted |
| UDP, 3 | 45,144 | 3.32 | 88% | 40 | 280 | 112, 107, 152, 148 | **274** | 0 | void, set aside |
| AF_XDP, 3: stairs | 53,040 | | | 72 | | | | | not used |

In a cell of six, a lost server takes the others from 80% to 96%; in a cell of forty it would be 82%. The journal has [where the time goes](margin-in-a-failover.md).
