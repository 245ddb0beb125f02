# Two `up` at once left nodes that `down` could not find

**Found by** a model-run test of the operator's tools.

**How it showed.** `down` stopped two nodes of five and then said that none ran, and `up` found its ports taken.

**Cause.** Both started each node, and the copy that lost the port overwrote the other's pid file.

**Fix.** `up` and `down` hold the folder's lock.

**Cost.** `down` waits for an `up` that is under way.

**Test.** `UpDownTest.twoAtOnceStartEachNodeOnce`.
