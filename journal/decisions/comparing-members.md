# Members compare their state

**The problem.** Raft keeps the logs alike, and nothing checked the states. [One bug](../bugs/storage/members-differ-after-a-restore.md) made members of the registry differ for good while `records status` succeeded, and clusters of 0.4.0 may still carry that.

**How they compare.**

| Option | Verdict |
|---|---|
| A running hash of the commands' results | Cheap, but blind to a difference that is already in a snapshot, which is the known case |
| Comparing snapshots | Each member takes them at its own index, and a directory's rows have no fixed order |
| An entry in the log at which each member hashes its state | Chosen. It costs one snapshot's copying and encoding every 30 s, with no disk. Rows' hashes are added, so their order does not matter |

The hash leaves out what may rightly depend on the release that applied an entry, such as the words of a refusal. Otherwise an upgrade would put sound members out.

**What follows a difference.**

| Option | Verdict |
|---|---|
| The member wipes itself and is refilled | It destroys the evidence, and hides that other nodes may have copied its catalog |
| It leaves the group | A group of three would have no slack, though the member's log is sound |
| With no majority, the leader's state counts | The leader may be the wrong one, as when the third member is away |
| It stores and votes, but serves nobody | Chosen. With no majority on either side both stop serving. They may still be elected, or no further comparison could be logged when the third returns |

A member that starts serves at once, and is compared within about a second. Making it wait would slow every restart, so only records of earlier releases wait. A recovery prefers a member that is not known to differ.

**Two wrong guesses,** both found by a model-run test of the upgrade. The majority is not always right: if both followers had restarted under 0.4.0, they outvoted the one member that had the acknowledged writes, and the advice was to discard it. The brokers' catalog version shows that case, so `records status` then says to recover from that member, which needs `--accept-loss`. If no broker is ahead of the majority, nothing shows it. And an empty folder of 0.4.0 waited for a comparison, so it could never be founded.

**Test.** `ComparisonsTest`, and `EnrolmentTest.aMemberWhoseStateIsInDoubtServesNeitherCallersNorNodes`.
