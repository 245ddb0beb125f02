# A rush was refused while seats were free (partly open)

**Found by** model-run tests, in the simulation and on real processes.

**How it showed.** A crowd came at one moment to an empty room. Up to nine in ten were told `OVERLOADED`, with 15% or more of the seats left in the end.

**Cause.** Doors keep a small room on few servers of one cell, and learn its size 200 ms late. So all three servers that they named were soon full. A full server of a full cell then dealt turns, though other cells had seats.
And the SDK reported each full server, even as it went on to the next.

**Fix.** A door's third server is drawn from the whole cell. A full server sends newcomers on at once if the cluster has another cell. The SDK reports only that all three were full.

| Simulated, one run each: all hear after | Before | After |
|---|---|---|
| 340, ten servers of 40 seats | 1.6 s | 0.7 s |
| 1,020, two cells of 600 seats | 1.9 s | 1.3 s |
| 510, three cells of 200 seats | 2.3 s | 2.3 s |

**What is left.** A rush that outgrows its first cell before any door has seen 64 of it is refused there, and tries the next. No door knows another cell's load, or what the other doors have seen.
Scattering every room from its first listener would end that, and cost each small room a feed in every cell.

**Cost.** A small room whose first two servers fail at once may take a third that it did not need. The effect on a full cell's rejoin on real machines is not measured.

**Tests.** `RushTest`. `isNotRefusedThough…` is expected to fail.
