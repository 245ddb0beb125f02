# A survivor that stands still

[Near capacity](a-lost-neighbours-burst.md), one survivor sometimes stopped for about 100 ms in the seconds after a loss. Its listeners asked for cover, the rest of the cell fell behind, and frames were lost.
We had blamed the shared host, safepoints and code that runs for the first time. The main cause was the [priority](sharing-a-core.md) that we had given to audio.

## Finding it

Each server logged its class loads, its deoptimisations, and every turn over 12 ms with the CPU time that it had used. The first log showed some 60 classes loading on one survivor's audio thread, 1.2 s after the loss:
the cell's canary had moved there. I took that for the answer. The next run had stalls of 46 and 48 ms on the CPU, and no class was loaded.

`perf` on the servers' cores then caught two, of 102 and 108 ms. Nearly every sample was in HotSpot's `handle_wrong_method`, and the optimising compiler had been writing out a method just before.
Our reading, from the stacks and not from the JVM's source: the compiler closes a method's old code and then points callers at the new. A caller that comes between the two retries at once.
That is a matter of microseconds, unless the compiler has lost the core to that caller. It had just had its 3 ms, and audio outweighs it 28 times.

A loss brings both conditions: code that was cold gets hot, and the audio thread never sleeps.

## Options

A throw-away program kept one core busy at a raised priority, calling fresh copies of a class so that the compiler was always replacing something. Twenty runs of a minute each:

| | Worst stall, ms | Runs with one over 30 ms | Audio's share of the core |
|---|---|---|---|
| Nice -15, as it was | 123 | 8 | 84% |
| Nice -10 | 61 | 14 | 79% |
| Nice -7 (four runs) | 28 | 0 | 77% |
| Equal shares (four runs) | 17 | 0 | 78% |
| -15, lowered for 5 ms when it makes no progress (eight runs) | 40 | 1 | 83% |
| The same, only if it also used CPU (eight runs) | 15 | 0 | 83% |

A smaller weight shortens the stall, but pays the compiler out of every full second. `Precedence` pays only for its watcher, which took 1% of a core on this virtual machine.
The test of CPU time came from a review: without it a thread that merely waits, for a core or a full queue, is lowered just when it is late.

In whole drills, stalls of over 40 ms on the CPU went from six in three runs to one in nine. That one lasted 84 ms, and the scheduler's record showed why: the watcher went to sleep before it had lowered anybody,
and woke only after the compiler had run. Its way of lowering allocated memory, in code that had seldom run, and probably stopped to queue a compilation. It now makes the same system call at every look (f493778).

That is not a whole cure. Counting CPU time only, in 28 runs each, 18 runs without the watcher had a stall of over 30 ms, up to 151. With it one did, of 84 ms. The watcher is Java too, and can still meet the compiler;
one written outside the JVM could not.

Not built: the quick compiler alone, which replaces nothing but slows every delivery; and shorter time slices for the compiler, which need Linux 6.12 and a fine timer.

**Not cured:** a node without the privilege lowers its compilers instead, and cannot raise them again. A node under 5% load is looked at too seldom.
And one run had two stalls of 120 to 140 ms *off* the CPU, each followed by page faults, on a host that was withholding time. I suspected a heap that grew into memory which the host had taken back. But in a later run no heap grew, and a fresh 2 MB never took over 4 ms.

## Three other faults that the traces showed

**Rationed covers left the dead server's listeners silent.** A server that was out of CPU rationed new covers, to stop overloaded servers from covering for each other. One survivor had a slow core, and refused 5,700 requests in 100 ms,
which cost more than serving them would have. The gap was 2.9 s. In simulation, with one slow standby and another server killed:

| | With the ration | Without (kept) |
|---|---|---|
| Standby at 135% of a core: worst gap in 10 seeds | 3,380 ms | 306 ms |
| At 158% | Over 4 s in seven seeds | 742 ms in one, the others under 460 |
| Every server asked for a third too much, none killed: least played in 30 seeds | 94% | 72%; the other 29 played 99% |

We chose the failover over that one overload. A flag in `Cover` for a server that is silent, not merely late, might keep both, and was not tried.

**The canary** now has a thread of its own. Its first run had taken two turns of 30 to 48 ms from a survivor, in a run whose host was also stalling.

**New standbys were named 580 at once,** 0.7 s after the loss, on top of the claims. Waves then waited 40 to 60 ms, the bundle went from four frames to six, and gaps reached 219 and 223 ms. With a fifth as many at once,
the two servers that we looked at had waits under 40 ms then. That is one run, and all of these had a noisy host.

## Which runs count

A second model wrote the rule before any run, and it was not amended:

- One commit. The modes go in the order UDP 1, AF_XDP 3, AF_XDP 1, UDP 3, with stairs and three drills each, and then in turns until each has three counted runs. A series may be resumed, with every result kept.
- Before each run, wait up to 90 s for a spin of 5 s on all cores to lose under one core-second to the host.
- The capacity comes from the first stairs with a figure and at most 15 core-seconds withheld. After two tries it is that of 4597877: 24,800, 63,840, 28,560 and 51,840. Drills take 80% of it, or 90% with bundling.
- A violation is a counted failure, and so is a gap over 500 ms in a run that is not void.
- Otherwise a run is set aside, passed or failed, if it is void, had over 10 core-seconds withheld, or had a load over 95%. A pass under 78% is set aside too, and that mode grows by 5%.
- A mode needs three counted passes and no counted failure. After such a failure, only a fix to the product allows a new series, in all four modes.

The first series, at c5ede74, **failed** for AF_XDP at three frames, and I stopped it there. The gap of 228 ms came 36 s in, during the joins and before any fault. The run had no trace. Its clients lagged by 183 ms at some point,
and the cell's bundles grew just after the gap, as they do when a server has stood still. The search for its cause found the watcher's fault above, which may or may not be it.

| Path, frames asked | Listeners | Frames a datagram | Load | Withheld | Lag, ms | Gap in ms: broker, bridge, server paused, server lost | Worst gap | Frames lost | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| UDP, 1: stairs | 18,600 | | | 22 | | | | | not used |
| UDP, 1: stairs | 18,600 | | | 23 | | | | | not used |
| UDP, 1 | 19,840 | 1.04 | 92% | 2 | 47 | 48, 45, 89, 92 | 92 | 0 | passed, counted |
| UDP, 1 | 19,840 | 1.04 | 92% | 2 | 16 | 55, 65, 93, 93 | 93 | 0 | passed, counted |
| UDP, 1 | 19,840 | 1.04 | 93% | 30 | 60 | 58, 51, 91, 91 | 91 | 0 | passed, set aside |
| AF_XDP, 3: stairs | 57,120 | | | 106 | | | | | not used |
| AF_XDP, 3: stairs | 60,480 | | | 10 | | | | | used |
| AF_XDP, 3 | 54,432 | 3.22 | 85% | 4 | 183 | 118, 95, 170, 173 | **228** | 0 | failed, counted |
| AF_XDP, 3 | 54,432 | 3.87 | 85% | 23 | 904 | 155, 191, 209, 243 | **243** | 5,210 | void, set aside |
| AF_XDP, 3 | 54,432 | 3.73 | 88% | 64 | 547 | 148, 167, 212, 259 | **259** | 11,875 | void, set aside |
| AF_XDP, 1: stairs | 20,400 | | | 146 | | | | | not used |

The second series is at f493778. It **failed** in the same mode, and I stopped it too. The host was slower than on the day of the fallback sizes: its stairs held 43,248 and 53,760 listeners, and the drill had 57,456.
So neither series says whether these changes, or the watcher's 1%, cost capacity. A run of `tools/fanout/compare` could not say either: the C loop took 7 µs a delivery, not 5, and Mumble held in one run of three. We gave it up in its second round.

Its drills had the fallback sizes. The last two rows are single runs outside the rule.

| Path, frames asked | Listeners | Frames a datagram | Load | Withheld | Lag, ms | Gap in ms: broker, bridge, server paused, server lost | Worst gap | Frames lost | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| UDP, 1: stairs | 12,276 | | | 160 | | | | | not used |
| UDP, 1: stairs | 15,152 | | | 22 | | | | | not used |
| UDP, 1 | 19,840 | 1.16 | 99% | 64 | 152 | 83, 85, 198, 94 | **198** | 0 | failed, set aside |
| UDP, 1 | 19,840 | 1.05 | 93% | 5 | 25 | 63, 48, 95, 93 | 95 | 0 | passed, counted |
| UDP, 1 | 19,840 | 1.07 | 96% | 2 | 33 | 58, 67, 90, 94 | 94 | 0 | passed, set aside |
| AF_XDP, 3: stairs | 53,760 | | | 30 | | | | | not used |
| AF_XDP, 3: stairs | 43,248 | | | 14 | | | | | not used |
| AF_XDP, 3 | 57,456 | 3.62 | 89% | 22 | 166 | 212, 138, 202, 316 | **316** | 257 | failed, set aside |
| AF_XDP, 3 | 57,456 | 3.63 | 91% | 7 | 81 | 136, 118, 177, 197 | **197** | 2,020 | failed, counted |
| AF_XDP, 3 | 57,456 | 3.41 | 85% | 3 | 107 | 131, 92, 199, 180 | 199 | 0 | passed, counted |
| AF_XDP, 1: stairs | 23,120 | | | 8 | | | | | not used |
| AF_XDP, 1 | 22,848 | 1.02 | 88% | 1 | 19 | 57, 47, 90, 89 | 90 | 0 | passed |
| UDP, 3 | 46,656 | 3.45 | 89% | 27 | 161 | 137, 130, 178, 196 | **221** | 0 | failed, during the joins |

Where to look next, as [we then did](../measurements/margin-in-a-failover.md):

- **2,020 frames lost with no gap over 197 ms,** within two seconds of the loss. A late wave gets one datagram, which holds about ten frames, and skips older ones that could still be played. A second datagram when only one or two are left over is untried.
- **Gaps of over 200 ms during the joins,** twice, each in a run whose clients lagged by 160 to 180 ms. The report should say when they lagged, so that their stall can be told from a server's.
- **Stairs that give no figure** cost 3.5 minutes each, and on a slow day leave a size that is past capacity. They should start lower.
