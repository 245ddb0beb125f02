# A slot's planned move leaves its rooms on one lane for over 500 ms

**Found by** a model-run test on real processes.

**How it showed.** A bridge of lane A was paused just as a drain took lane B's slot from its broker. Its cell heard nothing for 502 to 541 ms, or up to 642 ms across two regions.

**Cause.** The successor may not be played anywhere while a frame of the last broker can be, which is for 420 ms. Filling the slot and finding the successor take the rest. The gap passes 500 ms if the other lane fails in about the first tenth of a second.

**Rejected, and not built.** A notice, as for speakers, would have the old broker carry on with frames of ever shorter life. A voice server keeps the first copy, so those would displace the other lane's, and far listeners
would lose frames in every move, with no fault. Having speakers and bridges dial the successor beforehand saves only the round trips after the 420 ms.

**Test.** `BrokerReplacementTest.staysUnder500MsWhenTheOtherLanesBridgeIsLostInAPlannedMove`, which is expected to fail.

**Since then.** [A later decision](../../decisions/moving-a-slot.md) deals with what this entry leaves open.
