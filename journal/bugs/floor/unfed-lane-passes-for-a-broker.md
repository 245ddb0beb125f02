# While a cell's directory was down, the only broker that fed it could be removed

**Found by** a model-run test of [an earlier fix](../operations/unfed-bridge-counts.md), on real processes.

**How it showed.** A cell's directory was dead, and its `voice bridge` node of lane B was cut from its broker. The removal of lane A's broker was accepted, and the listener got 0 of 250 frames, in two runs of two.

**Cause.** With no reports from the cell, `Coverage.reaches` takes a bridge for fed if any broker's roll call names its node. Lane A's bridge names every voice server that it hears, so the broker that was to go vouched for lane B.

**Fix.** For a removal, a cell that does not report must have a bridge in the roll call of the other lane's own broker (`Coverage.namesSilentCells`). On real processes the removal was then refused five times of five, and the listener got 250 of 250 frames.

**Cost.** While a cell's directory and one of its lanes are both down, one of them must be repaired before the other lane's broker is removed. No datagram or format changes.

**Still open.** By reading, the warden moves slots by the old rule, so a broker's drain can leave such a cell silent until the successor has the slot. That was not tried. And a roll call [proves only one direction](../operations/one-way-cut-bridge-counts.md).

**Tests.** `UnreportedBridgesTest.keepsABrokerThatAloneVouchesForTheOtherLane`, which failed without the fix, and `removesThatBrokerIfTheOtherNamesItsOwnBridge`.

**Since then.** [A later decision](../../decisions/unknown-means-wait.md) deals with what this entry leaves open.
