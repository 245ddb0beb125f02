# A follower's full disk ran the leader out of memory

**Found by** a model-run test of the records, on real processes.

**How it showed.** With one follower's disk full and 10,000 rooms, the leader grew by up to 100 MiB a second and exited. The registry then had no majority.

**Cause.** The follower stayed in the group though it could store no snapshot, and the leader sent it again ten times a second. Ratis keeps each piece that it has sent
until that piece's timer runs out, after 24 s. A follower that was down, still waiting to start, or hung drew the same flood.

**Fix.** `SnapshotIntake` treats a piece that cannot be stored as a fault of the disk, so the member leaves and retries, and it deletes what earlier transfers left.
`Appender` sends a snapshot only to a follower that answers heartbeats, and no sooner than 3 s after one that failed.

**Rejected.** Mending the follower alone, which leaves the other causes of a failed transfer. Shortening Ratis's timer, which a slow link needs.

**Cost.** A transfer that breaks off is repeated up to 3 s later. A leader may hold 64 MiB for a follower that keeps failing.

**Test.** `FailingDiskTest.aFollowerThatCannotStoreASnapshotLeavesAndIsNotFloodedWithThem`.
