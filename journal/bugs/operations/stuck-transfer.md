# A failed transfer of leadership stopped all writes

We found this by reading Ratis's history (RATIS-2834), and never saw it in a run. A transfer that fails as it starts is given no timeout, so it stays pending. A leader with a pending transfer refuses every write.
We start transfers when a leader's disk is slow, when it differs from the others, and when it leaves the group.

Our first fix copied the idea of Ratis's own, and cleared a pending transfer whose reply was complete. The test then showed a second way in: if the follower has just gone, Ratis throws a `NullPointerException` before any reply.
So `StuckTransfers` has one rule, which covers both: a transfer that is still pending after its own timeout of 1 s is cleared. Writes wait about 1.5 s in that rare case. Reopening the member would also have worked, but costs an election.

`FailedTransferTest` starts the transfer behind Ratis's checks, since the real race is too narrow to hit. It shows the second way only.

The other hang on that list, RATIS-2719, was already [worked around](stop-hangs.md).
