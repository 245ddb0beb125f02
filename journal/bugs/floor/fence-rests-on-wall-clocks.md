# A fenced speaker is heard after the successor, when a region's clocks are ahead

**Found by** a model-run attack on the dating of frames, in the simulation. P5 was then given an exception for it.

**How it showed.** A region's wall clocks were 150 ms ahead, behind a route of 300 ms one way and none back. A far listener played the old speaker 80 ms after a near one had played the new.

**Cause.** A bridge dates a frame later than its broker's clock proves, on the word of wall clocks. The broker promised the barrier when its frames expire, and knew nothing of that credit.

**Fix.** The broker gives each frame a *leeway*, which is the most that a bridge may add, and counts the frame as playable for that much longer. [The decision](../../decisions/leeway.md) has the options and the cost.

**Still open.** Such clocks can still have a frame played late. The decision shows why no rule can prevent that while far listeners hear.

**Tests.** `ClockFaultsTest.aHandOffIsFencedThoughALopsidedRouteHidesARegionsSkew` and `LeewayTest`.
