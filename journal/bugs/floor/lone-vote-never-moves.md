# In a cluster of one cell the vote never moved to the lane's other bridge

**Found by** a model-run test of the floor under faults.

**How it showed.** The voting bridge died and kept its vote. When the lane's broker died later, it was never replaced, and the floor froze.

**Cause.** A vote moved only while the lane's voters were heard, and the only voter was the dead one.

**Fix.** A lone voter's replacement is confirmed by the lane's brokers, as a fence already was. That is safe for the same reason:
a broker that restarts with the older catalog takes no lease from a lone voter before one from the registry.
Where the bridge has [seconds](one-host-freezes-one-cell.md), they confirm it.

**Cost.** None known.

**Test.** `VotersTest.movesTheOnlyCellsVoteToItsOtherBridge`.
