# A removed node is trusted until it is revoked

**Found by.** A model-run reading of the docs against the promises.

**How it showed.** A voice server that has been removed is still let in by its bridges, and told the catalog.

**Cause.** Identity is in the key files, which only the operator's secrets can change. A removal changes the catalog.

**Fix.** None.

**Tried.** `CatalogFeed` served the catalog only to nodes that it lists: two conditions. The test below then passed, and two others failed:

| Test | What happened |
|---|---|
| `MeshTest.followsTheClusterFilesBridgeWhenARestoredCatalogNamesOnlyOneThatIsGone` | After a restore, a voice server did not get the current catalog |
| `VotersTest.takesARemovedBridgesWordWhenAnotherHasOnlyJustDied` | A hand-off stayed `barrier_pending`. It needs the word of a removed bridge, which no longer got the fence |

So ordinary faults would stop hand-offs, and the removed node would still be trusted by clients and by Raft. It was not kept. These were only argued:

- Refusing whoever the catalog lacks would shut out a new node before `add-node`, every node that is newer than a restored backup, and the one peer that could bring a stale node a newer catalog. It would not cover Raft, clients or shared keys.
- Having `remove-node` revoke would do nothing for the API, or before the files are copied. It would cut a member that is still in its group, and cost every group an election.
- So would having `keys issue` revoke whoever has left `cluster.toml`. The runbook takes a member out of the file before `records set-members`, so a group of two would lose its majority.
- Refusing only those whom a role has seen removed has the bridge's fault above, and is forgotten at each restart.

**Cost.** None.

**Test.** `RemovedNodeTest.isToldNothingMore`, which is expected to fail.
