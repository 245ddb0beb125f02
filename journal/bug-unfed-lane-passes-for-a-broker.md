# While a cell's directory was down, the only broker that fed it could be removed

**Found by** a model-run test of [an earlier fix](bug-unfed-bridge-counts.md), on real processes.

**How it showed.** A cell's directory was dead, and its `voice bridge` node of lane B was cut from its broker. The removal of lane A's broker was accepted, and the listener got 0 of 250 frames, in two runs of two.

**Cause.** With no reports from the cell, `Coverage.reaches` takes a bridge for fed if any broker's roll call names its node. Lane A's bridge names every voice server that it hears, so the broker that was to go vouched for lane B.

**Fix.** None yet.

**Tests.** `UnreportedBridgesTest.keepsABrokerThatAloneVouchesForTheOtherLane`.
