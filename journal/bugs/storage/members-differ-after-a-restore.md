# After a restore, a member that restarted skipped acknowledged writes

**Found by** two model-run tests, of the registry and of the runbooks, on real processes.

**How it showed.** Writes that a restore had lost were sent again under their keys, and acknowledged. A member that had restarted since did not apply them, and numbered every later room and grant differently. With no restore, each catch-up by snapshot added 15 MB to a member's snapshots, and it forgot answers early.

**Cause.** `RecentWrites` cleared its map when it loaded a snapshot, but not its queue. The queue is what it saves, so the replaced answers came back at the next start.

**Fix.** Loading builds a fresh object. `StaleAnswers` mends what 0.4.0 saved, where the stale answers always come first. It drops everything up to the last answer that names a version which a restore leapt over, everything before the last copy of the cluster's first answer ([where that is known](upgrade-splits-members-that-caught-up.md)), and the earlier copies of any key. Forgetting every answer from before the last restore would be simpler, but would take their first answers from keys in the backup. A few stale answers that name no version can remain, if the cluster had taken over 200,000 writes and its backup had not. Comparing the members finds any difference that they make.

**Cost.** Loading a snapshot parses each answer twice.

**Test.** `SnapshotsTest`, and `DirectoryTest.anySnapshotOverAnyStateBehavesAndSavesAsOnANewMember`, which found nothing wrong in the directory.
