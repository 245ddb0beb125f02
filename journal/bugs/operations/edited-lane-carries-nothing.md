# A broker whose lane was edited looked well and carried nothing

**Found by.** A model-run test of the operator's tools, which swapped two brokers' lanes in `cluster.toml` and restarted them in turn.

**How it showed.** Every check of the deploy passed. After the second restart no room was heard.

**Cause.** A broker or bridge takes its lane from the file, and every other node takes it from the catalog. An edit of the name, roles or cell is caught by the node's identity; one of the lane was caught by nothing.

**Fix.** It is now treated like those edits. The node compares its lane with the catalog's, and exits with the remedy if they differ. So it shows as down, a spare takes its slot, and a deploy stops there.

Tried first: judging only the first catalog, so that no change could end a node at work. A model-run test of the fix moved a running spare to the other lane by `remove-node` and `add-node`. It took a slot and carried nothing.

Not chosen: following the catalog's lane. A lease and a vote belong to one lane, so a role that changed lanes while it runs would need a new argument for fencing. Nor can `keys issue` refuse the edit, which is right before the first start and after `remove-node`.

**Cost.** The node's other roles stop with it, until the edit is undone.

**Test.** `EditedFilesTest.aNodeWhoseLaneWasEditedStopsAndSaysWhy` and `.aRunningNodeStopsOnce…`.
