# A cell that was removed, and added again on new nodes, never got a directory

**Found by** a model-run test of the operator's tools.

**How it showed.** Every `add-node` succeeded, but the directory waited for "a member that has the records", and the cell took no joins.

**Cause.** `keys issue` took the old nodes' folders in `keys/` for a group that still existed, and marked every new member as a newcomer.

A new cluster whose nodes were renamed between `init` and their first start waited in the same way.

**Fix.** Empty newcomers ask their cluster. The registry keeps which cells have a directory (`FoundedCells`): it notes one that it sees at work, and strikes it off with its cell. After a restore it knows only of those that it has removed since.
A registry of newcomers goes by the word that it needs [to begin a catalog](wiped-registry-seeds-afresh.md).

**Tried.** Having `remove-cell` and `add-node` change the marks in `keys/`. That missed removals through the API, and `add-node` took a cell that a restore had lost for a removed one, whose newcomer could then found a second directory beside the first.

**Rejected.** Going by the cluster file alone. Nodes that have left it may still be at work, and their replacements would found a second directory.

**Cost.** A command in the registry's log, and a list in its snapshot. A cell that an older build removed, or one that was removed before a restore, needs `records restore --cell NAME --empty`.

**Tests.** `DirectoryHistoryTest.aCellThatWasRemovedIsFoundedAgainByItsNewcomers`, and the two after it for the other side. `RestoreTest.aClusterWhoseNodesWereRenamedBeforeItsFirstStartIsFounded`.
