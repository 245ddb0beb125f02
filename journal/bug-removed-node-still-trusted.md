# A removed node is trusted until it is revoked

**Found by.** A model-run reading of the docs against the promises.

**How it showed.** A voice server that has been removed is still let in by its bridges, and told the catalog.

**Cause.** Identity is in the key files, which only the operator's secrets can change. A removal changes the catalog.

**Fix.** None. Two ways were argued, and neither built:

- Refusing whoever the catalog lacks would shut out a new node before `add-node`, every node that is newer than a restored backup, and the one peer that could bring a stale node a newer catalog. It would not cover Raft, clients or shared keys.
- Having `remove-node` revoke would do nothing for the API, or before the files are copied. It would cut a member that is still in its group, and cost every group an election.

**Cost.** None.

**Test.** `RemovedNodeTest.isToldNothingMore`, which is expected to fail.
