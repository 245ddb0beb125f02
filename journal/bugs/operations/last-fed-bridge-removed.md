# `remove-node` took the only bridge of a cell that had a broker

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** Lane B's broker was dead. The removal of a cell's bridge of lane A was accepted, and that cell's listener got 0 of 500 frames.

**Cause.** Any other bridge that was heard counted as working, whether or not it reached a broker.

**Fix.** A bridge that is heard also stays if it may be getting a slot's rooms that the cell's other bridges are not known to get, from that broker or from the other lane's (`Warden.isNeeded`). It goes by the bridges' own reports, as the removal of a broker does.
A bridge that is dead, or reaches no broker, can be removed as before.

**Cost.** While one lane is down, a cell must be drained before its last bridge of the other lane is removed.

**Tests.** `DrainRefusalTest.keepsTheOnlyBridgeOfACellThatABrokerFeeds`, and `removesOneOfTwoBridgesThatWork` for the other side.
