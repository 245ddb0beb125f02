# A server that was short of CPU sometimes shed more than it had to

**Found by** a test in `NearCapacityTest`, which began to fail when other fixes changed the simulation's dice.

**How it showed.** A server with 5% too little CPU, and frames too large to bundle further, usually delivers 126 to 129 frames of 150. Now and then all of its listeners got about 117.

**Cause.** Waves that had bunched together during the overload stayed so, since nothing staggers them while frames are shed. The last of a bunch waited 43 ms, which the controller took for a growing backlog.
A late wave also sent what did not fit its datagram in a second, nearly empty one.

**Fix.** While frames are shed, a late wave starts afresh from its newest bundle, which moves it out of the bunch. What is left over waits for a full bundle, or for its deadline.

**Tried.** The second change alone: 4 throws of 60 still missed. With both, 80 of 80 deliver over 124.

**Cost.** A late wave loses up to three more frames, once.

**Test.** `NearCapacityTest.aServerThatStaysBehindShedsNoMoreThanItMust`, unchanged.
