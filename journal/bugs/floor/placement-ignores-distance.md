# Rooms got brokers that were far from their listeners (open)

**Found by** a model-run scenario of small rooms in four regions, with no fault. The worst listener got 89% of the frames, and p99 was 261 ms.

**Cause.** A room got the least used slots in two regions, however far those were.

**Fix.** Brokers tell the registry their round trips to other regions' bridges. A new room gets the pair whose worst path is shortest, until those slots have 2,000 rooms. Paths under 125 ms count as equal.

**Cost.** Where regions are far apart, rooms with no region crowd on one pair of them first.

**Still open.** That scenario still fails, with 90% and 261 ms, although its rooms get the best pairs that there are. Its regions are this many milliseconds apart, one way:

| | 2 | 3 | 4 |
|---|---|---|---|
| 1 | 97 | 84 | 47 |
| 2 | | 42 | 94 |
| 3 | | | 54 |

Lane A has brokers in regions 1 and 3, and lane B in 2 and 4. Half of the rooms get 1 and 2, whose worst path is 131 ms, and half get 3 and 4, with 126 ms. The other two pairs have 168 and 188 ms.
A speaker's round trip of 45 ms, a phone's of 180 and its jitter of 40 make a path of 126 ms look 391 ms old, where 380 is the limit. Its true delay is up to 278 ms.

Regions 1 and 3, or 2 and 4, would leave at most 101 ms, but each of those pairs is in one lane. With the same four regions listed in the order 1, 3, 2, 4, the rooms get those pairs, and the scenario passes with 99.7% and 236 ms.
So the cause is which lanes a region runs, and a region that runs both can be paired with any other. Some distances leave no good pair at all, and only a lane that follows each speaker would help there.

**Since then.** The rig dealt brokers round the regions one by one, which gave each of four regions one lane, also in the night. It now runs both lanes in each, as the manual asks. The scenario then has eight working brokers instead of four, and passes with 99.6% for the worst listener and 237 ms; just before, it had 80% and 261 ms.
That is a change of layout and not of the registry, which has only learnt to weigh just the cells that a room lists. Later, rooms learnt to [follow their people](../../decisions/rooms-follow-people.md).

**Tests.** `LanesApartTest.givesARoomTheBrokersWhoseWorstPathIsShortest`. `aFarPhoneHearsASpeakerOfItsOwnRegionThoughNeitherBrokerWasThere`.
