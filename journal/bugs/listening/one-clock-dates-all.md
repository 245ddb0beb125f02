# One wrong wall clock undid removals and cut drains short

**Found by** a model-run stress test, with one member of the registry under libfaketime.

**How it showed.** With that member 120 s slow, a removal answered 200 and the listener heard on, and joined again with the same token.
With it 45 s slow, a drain of 30 s cut its listeners off at once. A voice server with a fast clock did the same, and a fast member barred new tokens.

**Cause.** The member that took a call dated it by its own wall clock. Other hosts compared that date with their own clocks, or with a token's `iat`.

**Fix.** `ClusterClock`: a member goes by the median of its own and its neighbours' wall clocks, and that time travels down with the catalog, in the answers to pings.
Calls are dated by it, and voice servers, the warden and a departing node read deadlines by it. A running session is no longer judged by its token's date:
it is dated just after the last removal known at its admission, so any later one ends it, with every clock wrong. A broker without a lease still goes by the token's date, since it may lack a removal that is older than the token.

**Considered.** Counting a drain's time from when a node first sees it needs no clock at all, but needs the duration in the stored records of nodes and cells, and does nothing for tokens.

**Cost.** Eight bytes in each answer to a ping between nodes; not measured. A server that admits a newer token in the moment before it learns of the removal ends that session.
Where the registry, the brokers and the directories are fewer than three nodes, a slow member can still fail to bar old tokens.

**Test.** `WrongClockTest`.
