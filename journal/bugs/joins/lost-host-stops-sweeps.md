# A lost host kept its cell's directory from forgetting anybody

**Found by.** A model-run test's lead, from the cost of [an earlier fix](cut-off-server-loses-assignments.md); then shown in the simulation and on real processes.

**How it showed.** With a bridge and a voice server of one cell dead, assignments outlived their 70 s until one of the two was back or removed. At a million, the cell would refuse newcomers.

**Cause.** A sweep waits until every bridge has missed each silent server, and a dead bridge says nothing. From inside the cell, that host may be [cut off and playing on](cut-off-host-taken-for-dead.md).

**Fix.** When a sweep is held up so, the directory asks the registry, which has the brokers' census. It sweeps if a member says that the server cannot be fed, and none that it may be.

**Cost.** A datagram to and from each member for each such server, every 10 s; four times a second while the answer is no. Sweeps still wait while the registry is away too, or a member misses a broker that holds a slot.

**Test.** `TrueListsTest.theDepartedAreForgottenOnce…`.
