# A leader whose disk hung in a snapshot never handed over

**Found by** a model-run test of the records, which froze the leader's file system as a snapshot began.

**How it showed.** Every call to all three members got 503 for as long as the disk hung.

**Cause.** One thread both wrote snapshots and watched for a slow disk. Heartbeats went on, so no follower stood.

**Fix.** `Compaction` writes snapshots on a thread of its own.

**Cost.** One more thread in each member.

**Test.** `FailingDiskTest.aLeaderWhoseDiskHangsInASnapshotHandsOver`, whose disk hangs at the snapshot every time.
