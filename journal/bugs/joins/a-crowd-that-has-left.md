# A server stayed full for a crowd that had left

**How it showed.** Twice in `bench joins`, a server took no join by token for 8 s or more after most of its listeners had stalled for 2 s and left.

**The cause.** Stalled listeners report a queue, which the server takes for a full network. It remembers that for 3 s, stays full for as long again as it has been, and tries each smaller step of shedding for 3 s.
None of that looked at how many listeners were left.

**The fix.** A server forgets a full network once under a quarter of the most that it has seated since are left, and no queue is reported. A quarter is what the last step of shedding keeps, so the rest can have every frame for the same bytes.
A server that was gray does not forget, since its listeners left because of its own link, and newcomers would meet the same.

These are a newcomer's waits in the simulation, with 100 listeners on each of one or three servers, of whom 90 or 100 go. `bench joins` was not run again.

| They go | Before | After |
|---|---|---|
| With a goodbye | 6.2 to 6.5 s | 0.3 s |
| Without one | 20.2 to 20.4 s | 7.3 to 8.0 s |

The second wait was the seats' lease: their last reports stood on the panel until then. Now a crowd counts as gone once three quarters of the seated have missed a ping, and those leave the panel. The wait is then under 5 s, most of it the 3 s between pings.
A network that loses three quarters of all pings is taken for a departure too, some 3.5 s before it would have cost those seats anyway.

**Considered, not built.** Admitting newcomers while the memory stays would have given them thinned audio for up to 12 s. Admitting only up to a quarter of the crowd would have stopped the next rush there.

**The tests** are `DepartedCrowdTest` and `PaceTest.aFullNetworkIsForgotten…`.
