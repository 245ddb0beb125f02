# Audio on a core that the JVM also wants

One core held 2,300 WHEP players in most runs, and in the others stalled for 0.15 to 0.4 s. A wave of handshakes raised the p99 of
those seated to 383 ms, although the handshakes ran on other threads and `JoinPace` spaced them out. A busy machine was no excuse:
with a core to itself the server did the same: p99 193 ms at 2,300.

## The cause

The collector's log had cycles of 0.1 to 0.7 s, and each thread's `schedstat` showed the optimising compiler using 13.5 s of the
first 70. Neither stops the program. But the kernel shares a core equally among the threads that want it, so while one of them ran
the fan-out got half, and it needed nine tenths. With a tenth to spare, each 100 ms of backlog then takes a second to work off.
Pacing joins cannot cure that, since it paces neither the compiler nor the collector.

## What was tried

| Change | Result |
|---|---|
| Audio threads at nice -15, and cohorts sent through a queue (aa5e578, 4a56118) | 2,300 players: p99 21 ms, with a major collection and the compiler both in the window. A wave: p99 17-31 ms |
| The queue alone, in a process that may not raise priorities | 2,300 players: p99 36 ms. A wave: p99 266 ms, and 0.4% of frames lost |
| In such a process, the background threads at nice +15 (79427e6) | A wave: p99 22 ms, and every frame |
| Fetching a cohort's objects into the cache first, as the native fan-out does (0d56c1e, reverted) | Java code fell from 11.3% to 10.6% of the core at 1,500 players: 0.1 µs of 8 |

A single figure is one run. [performance.md](../measurements/runs-up-to-0.2.0.md#browsers) has the series.

**The queue** was meant to let heartbeats out between cohorts, and did more than I expected. A cohort that has waited sends each player all its
frames in a row, and the second packet finds the keys and the socket in the cache. So the server gets cheaper as it falls behind, with no change on the wire.
WebSockets got the same, as one write for all waiting frames. They went from failing at 800 listeners (p99 303 ms) to holding 1,000, but part of that is the benchmark's:
its clients slept on their sockets, and waking them took over a fifth of the server's core. They now poll, as the UDP listeners always did.

**Raising or lowering.** Raising needs a privilege, which the installed unit has and a container by default has not. Lowering needs none, but a lowered collector also
loses to every other process, and on a busy host could fall behind until allocation stalls. So a node raises when it may. When it may not, it lowers only if it has a single core.
On two cores a wave had left the seated under 60 ms even at equal shares. I chose -15 rather than -20 by arithmetic, not by trial: a cold server needs its compiler, which at -20 would get 1% of a full core.

## What is left

One wave in five had a frame 211 ms late, and the three runs that I then watched did not repeat it. They did show safepoints taking up to 42 ms to reach, since
the audio thread must then wait for threads of ordinary priority. That may be the cause; I have not shown it. [A later profile](a-survivor-stands-still.md) found a likelier one.

Three quarters of a delivery is the kernel's, so the next large gain would be fewer packets, as [bundling](bundling.md) gives native listeners.
