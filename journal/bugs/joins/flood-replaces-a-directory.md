# After a flood, the simulated registry took a cell's directory for replaced

**Found by** `InjectorTest.everyFaultIsUndone`, once members began to name their directory's history in their pings.

**How it showed.** A second's flood from one member left its cell `down` for good, under 23 throws of the dice in 26.

**Cause.** Some of the flood's nonsense parsed as a ping with a later history, so the registry dropped what the other members said. A real member's next ping takes that back. The simulation's stand-in for Raft named no history, so the false word stood.

**Fix.** A simulated member that has flooded names its history. Having all do so also passes, but adds a log entry for each cell to every run, and so throws the dice of every seeded test again.

**Left.** A member that makes up a history and then stops keeps its own cell's directory unheard until it returns or is removed. Other cells are not touched. That shows in simulation. No real member has been seen to do it: it takes a defect or stolen keys.

Others get the very same pings when a directory is recovered on one survivor, which then stops, and the replaced members come back. Those must stay unheard, as `DirectoryHistoryTest.aReplacedDirectoryIsHeardByNobody…` holds them to be.
So no rule over the claims, such as a majority of the listed members, serves both. A history would have to be signed by the operator, whose secrets are not on the host where `records recover` runs.

**Cost.** None to the relay.

**Test.** That test, unchanged. For what is left, `DirectoryHistoryTest.aMemberThatMakesUpAHistory…`, which is expected to fail, and `theyAreHeardAgainOnceItIsRemoved`.
