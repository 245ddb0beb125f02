# Writes take up to 6.9 s to return after a power cut under 700 busy rooms

**Found by** `scenarios/control-restarts.toml`, on real processes.

**How it showed.** Between 10 and 107 hand-offs waited over 5 s, so the drill fails. Nothing was lost.

**Cause.** As far as we know, the CPU that 14 cold JVMs need at once. The same scenario passes in simulation, where a start costs nothing, with writes back in 0.45 s.

**Tried.** [Several ways to start sooner](../../decisions/catalog-at-scale.md), of which some were kept. On five cores the drill is void, since its clients cannot even be seated.

**Still open.** No test shows it, because it takes a clock and a large machine. One that timed real starts would pass on a quick machine, which fails the build, and one that gave a simulated start 6.9 s would only read back its own figure.
The scenario is the way to see it.
