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
| The same, only if it also used CPU (eight runs; kept) | 15 | 0 | 83% |

A smaller weight shortens the stall, but pays the compiler out of every full second. `Precedence` pays only for its watcher, which took 1% of a core on this virtual machine.
The test of CPU time came from a review: without it a thread that merely waits, for a core or a full queue, is lowered just when it is late.

In whole drills, stalls of over 40 ms on the CPU went from six in three runs to none in six.

Not built: the quick compiler alone, which replaces nothing but slows every delivery; and shorter time slices for the compiler, which need Linux 6.12 and a fine timer.

**Not cured:** a node without the privilege lowers its compilers instead, and cannot raise them again. A node under 5% load is looked at too seldom.
And one run had two stalls of 120 to 140 ms *off* the CPU, each followed by page faults, on a host that was withholding time. A heap that grew into memory which the host had taken back would fit; we did not show it.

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
