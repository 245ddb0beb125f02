# A first frame took over a second in six cells

**Found by** `scenarios/six-cells.toml` on one machine of 32 cores: 1.074 s against a limit of 1, where a run of 0.2.0 gave 0.224.

**Cause.** A server whose audio has waited over 40 ms answers hellos with `BUSY`, for up to 240 ms after that. A turn is at least 200 ms, and after two the client asks a door again. So a few late moments in a row cost a newcomer a second.
That run's servers were late: they turned 584 hellos away and put 2.06 frames in a datagram, against none and 1.04. The rule is the same in 0.2.0.

**Compared with 0.2.0,** in one cell of two servers:

| Run | First frame, s: 0.2.0 | This build |
|---|---|---|
| Simulated, 2,000 listeners, at 12, 20 and 30 µs a datagram | 0.11, 0.13, 0.17 | 0.11, 0.13, 0.15 |
| Real, 1,600 listeners | 0.26, 0.28 | 0.58, 0.68 |
| Real, 1,200 listeners, one frame a datagram | 0.94, 0.46 | 0.49, 1.03 |

The real runs had five cores of a machine that was overloaded with other work. Each build had one in which hellos were turned away. In the last row the voice servers took 0.65 cores in 0.2.0 and 0.64 in this build, and the brokers 0.23 and 0.25.

On an idle machine of 32 cores, `scenarios/six-cells.toml` passed three runs of three at 85fd83ef, with first frames of 0.15 to 0.16 s, gaps of up to 84 ms and hand-offs of 456 to 465 ms.
Three runs of 30cfd09b, in turns with those, gave 0.15 to 0.16 s, up to 89 ms, and 453 to 461 ms.

**Still open.** Letting newcomers in while audio is late would take the time from those who are seated, which is what the rule is for. It was not changed.

**Test.** `LateServerTest.orIfTheyStayLateForThatSecond` is expected to fail.

**Closed** by [the admission queue](../../decisions/admission-queue.md), which lets in 100 joins a second while audio is late.
