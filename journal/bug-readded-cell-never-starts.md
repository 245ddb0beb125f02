# A cell that was removed, and added again on new nodes, never got a directory

**Found by** a model-run test of the operator's tools.

**How it showed.** Every `add-node` succeeded, but the directory waited for "a member that has the records", and the cell took no joins.

**Cause.** `keys issue` took the old nodes' folders in `keys/` for a group that still existed, and marked every new member as a newcomer.

**Fix.** Once the registry has removed the cell, `cluster remove-cell` notes that in those folders, and they no longer count. The note goes when such a node is added or issued keys again, since it may bring the records back.

`cluster add-node` asks the registry, and takes the mark off a cell's directory if the registry has no node of that cell. That covers a removal through the API.

**Rejected.** Going by the cluster file alone. Nodes that have left it may still be at work, and their replacements would found a second directory.

**Left.** If neither command is run in the folder with the secrets, the successor waits until `records restore --empty`.

**Cost.** One more file in `keys/NODE/`.

**Test.** `RestoreTest.aCellThatWasRemovedIsFoundedAgainByNewNodes`; `aCellThatWasRemovedAndCameBackOnItsOldNodesIsNotFoundedAgain` guards the other side. `RecordsCommandTest.addingACellThatTheRegistryLacksLetsItsDirectoryBeFounded`.
