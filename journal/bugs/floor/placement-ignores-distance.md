# Rooms got brokers that were far from their listeners (open)

**Found by** a model-run scenario of small rooms in four regions, with no fault. The worst listener got 89% of the frames, and p99 was 261 ms.

**Cause.** A room got the least used slots in two regions, however far those were.

**Fix.** Brokers tell the registry their round trips to other regions' bridges. A new room gets the pair whose worst path is shortest, until those slots have 2,000 rooms. Paths under 125 ms count as equal.

**Cost.** Where regions are far apart, rooms with no region crowd on one pair of them first.

**Still open.** That scenario still fails, with 90% and 261 ms. Its regions are 48 to 107 ms apart one way, and the best pair of brokers leaves a path of 142 ms for one speaker and listener in sixteen.
A speaker's round trip of 45 ms, a phone's of 180 and its jitter of 40 make such a frame look 407 ms old. Only a lane that follows each speaker would help.

**Tests.** `LanesApartTest.givesARoomTheBrokersWhoseWorstPathIsShortest`. `aFarPhoneHearsASpeakerOfItsOwnRegionThoughNeitherBrokerIsThere` is expected to fail.
