# A catch-up by snapshot filled a full member's heap

**Found by** a search for the cause of [one member's death](recovery-runs-out-of-heap.md), on real processes.

**How it showed.** Three members with the least heap, 548 MiB, held 91,148 rooms, 100,000 events and 32 MiB of answers, all with the heaviest names. A member needs about 215 MiB for that. Each was paused until it needed a snapshot. As it loaded that, its heap stayed nearly full for up to 16 s, and its threads waited for the collector.

None died, in at least six such catch-ups, two of them with a catalog of 8 MiB and a heap of 420 MiB.

**Cause.** It read all the new rows while it still had all the old ones. And a member that wakes from a pause is due to take a snapshot of its own, which holds the old rows and a copy of 88 MiB until it is written.

**Fix.** The registry drops its answers, spent keys and events before it reads the new ones. The catalog and the fences stay until they are replaced, since their watchers would act on an empty one. A member gives up encoding its own snapshot once it has a newer one from the leader.

A load that fails has always stopped the node, but the role's thread ran on until then. Now the failure ends that thread, so nothing is answered from half a state. The same holds for a command that throws.

With a real snapshot of 88 MiB, loaded twice in one process, what is live in the midst of the second load fell from 324 to 203 MiB. At rest it is 187.
With the fix, three real members of 548 MiB came through a restore and a recovery of that registry.

**Left.** 324 MiB and a copy of 88 still fit in 548. So this is not shown to be what killed that member, and the death stays in the known issues.
After the fix, one paused member with 100,000 answers had not caught up 60 s after it woke, on cores that other clusters shared. Its log was not kept, so that is unexplained too.

**Rejected.** Making the load wait for the member's own snapshot: Ratis has emptied the log by then, and a slow disk would keep the member between two states. Reading the snapshot twice, to check it first: the node stops either way.

**Cost.** None in normal work. A snapshot that is given up counts in `log_snapshots_put_off_total`.

**Tests.** `LoadingTest` and `SnapshotsTest.theOldAnswersAndEventsAreGone…`.
