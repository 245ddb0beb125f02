# Lane B had no spare, and nothing said so

**Found by** a model-run test of the operator's tools.

**How it showed.** After `init --cells 2` on seven hosts, the loss of lane B's broker left a main room with one lane.

**Cause.** `init` made a fourth broker only if five hosts were outside the cells.

**Fix.** It makes one wherever there is a fourth host for it. With three hosts in all, or just three outside the cells, it has none that keeps the lanes and the cells apart. `init` and `cluster status` then say that the lane has no spare.

**Cost.** One more broker process in such layouts.

**Test.** `HostPlanTest.givesEachLaneASpareOnSevenHosts`.
