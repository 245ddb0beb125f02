# A bridge that sends to its broker, and gets nothing from it, counts as fed

**Found by** a model-run test of [an earlier fix](unfed-bridge-counts.md), on real processes.

**How it showed.** A cell's directory was dead, and a firewall dropped what lane B's broker sent to the cell's bridge. The removal of the bridge of lane A was accepted, and the listener got 0 of 250 frames, in two runs of two. With that link cut both ways, the removal was refused.

**Cause.** With no reports from the cell, a broker's roll call is taken for proof that the bridges which it names are fed. `Bridge.takeCensus` sends to every broker that it has had a session with, so the call proves only the way from the bridge to the broker.

**Fix.** None yet. Repair a cell's directory, or drain the cell, before you remove one of its bridges. By reading, a broker's removal has the same hole.

**Tried.** For a bridge's removal, count only other bridges that report. The test then passed. On real processes the removal was refused, and the listener got 250 of 250 frames, in one run.
But the registry sees the same roll calls when the other bridge is well, so no working bridge could be removed while its cell's reports were missing or late, and `UnreportedBridgesTest.removesItIfTheOtherLanesBrokerNamesItsBridge` failed.
That may be the right price. It was left out because it reverses a tested rule, and had no second check.

**Left to try.** Have a bridge's census say whether it hears that broker. To leave its name out instead would also change `Rolls.mayBeFed` and the status, which read the same names.

**Tests.** `DrainRefusalTest.keepsItInASilentCellWhoseOtherBridgeSendsButHearsNothing`, which is expected to fail. It checks the refusal, and not the silence.

**Since then.** [A later decision](../../decisions/unknown-means-wait.md) deals with what this entry leaves open.
