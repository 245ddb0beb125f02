# A bridge that sends to its broker, and gets nothing from it, counts as fed (open)

**Found by** a model-run test of [an earlier fix](bug-unfed-bridge-counts.md), on real processes.

**How it showed.** A cell's directory was dead, and a firewall dropped what lane B's broker sent to the cell's bridge. The removal of the bridge of lane A was accepted, and the listener got 0 of 250 frames, in two runs of two. With that link cut both ways, the removal was refused.

**Cause.** With no reports from the cell, a broker's roll call is taken for proof that the bridges which it names are fed. `Bridge.takeCensus` sends to every broker that it has had a session with, so the call proves only the way from the bridge to the broker.

**Fix.** None yet. Repair a cell's directory, or drain the cell, before you remove a bridge or a broker.

**Tests.** `DrainRefusalTest.keepsItInASilentCellWhoseOtherBridgeSendsButHearsNothing`, which is expected to fail. It checks the refusal, and not the silence.
