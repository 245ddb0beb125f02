# While a cell's directory was down, its last fed bridge could be removed

**Found by** a model-run test of [an earlier fix](last-fed-bridge-removed.md), on real processes.

**How it showed.** A cell's directory was dead, and its `voice bridge` node of lane B was cut from its broker. The removal of the bridge of lane A was accepted, and the listener got 0 of 250 frames.

**Cause.** With no reports from the cell, a bridge counted as fed if any broker's roll call named its node. A bridge names every voice server that it hears, so the one that was to go vouched for the other.

**Fix.** For a removal, only the roll call of the broker in question counts (`Coverage.reachesWithout`). If the bridge that is to go reaches that broker too, the name of a node that is also a voice server proves nothing. Slots move by the same rule as before.

**Cost.** The registry keeps an entry for each broker and node that it names. While a cell's directory and one lane are both down, the cell may have to be drained before a bridge of the other lane is removed.

**Tests.** `UnreportedBridgesTest`.
