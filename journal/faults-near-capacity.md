# Faults when the servers are nearly full

The goal is a gap of 100 ms, or 200 ms with bundling, with every voice server at 80% of its capacity. **It is missed in all four modes;** the figures are in [docs/performance.md](../docs/performance.md#faults-at-80-of-a-core).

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

## What is left

The second fix was not enough. The failing gaps are 210 to 212 ms and 243 to 263 ms, which is the usual 90 and 125 plus those 120 ms. A server also calls itself busy whenever a wave has waited 20 ms,
and at 80% a pass takes 16. That is an inference from the sizes of the gaps; the flag was not logged. The patience itself is needed: see [overload at the last hop](overload-at-the-last-hop.md).
With bundling, frames are lost too, at the pause and at the death. The servers counted some 98,000 as `no_time_to_send`; we did not trace which of them listeners missed.
