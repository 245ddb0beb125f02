# Faults when the servers are nearly full

The goal is a gap of 100 ms, or 200 ms with bundling, with every voice server at 80% of its capacity. **It is met at one frame a datagram and missed at three;** the figures are in [docs/performance.md](../docs/performance.md#faults-at-80-of-a-core).

The drill needs six servers: with five, the survivors of one death are at 100% by arithmetic. Three servers to a core were tried first, on six cores in all, and both runs were void, with the clients 2.6 and 4.6 s behind.
We took 80% of capacity to be 80% of the core, as idle time shows it. That is a little harsher, since a core does not hold at 100%. From second to second a core's load varied by 10 points or more.

## The first runs, at 653f15b

The sizes were guesses from the benchmark, and three of them were changed afterwards to come nearer 80%.

| Path, frames a datagram | Listeners | Load before the faults | Result |
|---|---|---|---|
| UDP, 1 | 15,000 | about 70% | passed: 93 ms |
| AF_XDP, 1 | 21,600 | about 83% | failed: 251 ms |
| UDP, 3 | 44,400 | about 80% | void: collapsed after the server was lost, with the clients 3.8 s behind |
| AF_XDP, 3 | 60,000 | over 90% | void |

They showed two faults, both fixed in 64a4738 and held by `FixedBundleTest`:

- **A fixed bundle was also a maximum.** A wave that had waited long enough for a fourth frame was sent two datagrams, so a server that fell 20 ms behind doubled its work. It now packs what has piled up.
  The same 44,400 listeners then came through a lost server, with the survivors at 95 to 100% of their cores.
- **One window of 120 ms over 90% made a server say that it was busy,** and a listener waits 120 ms longer for a busy server, also for one that has died: 200 ms in the simulation. It now takes 400 ms of such load.

## When to say "busy"

The second fix was not enough. A server also called itself busy whenever a wave had waited 20 ms, and at 80% a pass takes 16. So we tried saying it only at 20 ms more lag, or 97% load (b0b7628).
Worst gap in ms when a server is paused and when one is lost, one run each. Other work shared four of the clients' cores during most of the second column, though no client fell more than 61 ms behind:

| Path, frames a datagram | Busy early (52adff2) | Busy late |
|---|---|---|
| UDP, 1 | 212, 91 | 90, 90 |
| AF_XDP, 1 | 210, 210 | 90, 88, at about 72% load against 78% |
| UDP, 3 | 249, 263 | 131, 292 |
| AF_XDP, 3 | 245, 243 | 131, **674**, which breaks the promise |

Saying it late takes the 120 ms off every failover. But with three frames, the survivors fall behind as they take the seats over, and their own listeners, not told to be patient, ask for cover too:
139,000 covers against 31,000, and 81,000 datagrams lost at full sockets. A server with one frame gets out of that by packing two; one with three has little left to gain.

So a server says it late while its bundles are under three frames, and early otherwise. Each mode has the rule of one measured column; the drills were not run again on the commit that joins them.
A server that chooses its own bundle is never busy for lack of CPU below three frames, so this changes only fixed settings.

## What is left

With three frames a lost server costs about 250 ms and some frames. Two things are untried: bundles of four to six for a server short of CPU, as for a full network; and spreading the claims for seats, which all come half a second after the death.
