# After a restore, a room that is made again under its name can have two speakers (open)

**Found by** a model-run test of [the fixes to restores](bug-restore-asks-the-wrong-broker.md), on real processes. The bug is older than they are.

**How it showed.** In a cluster of one cell, a room was made and granted after a backup. A broker and its bridge were cut off with the holder and a listener. The backup was restored, and the backend made the room again.
The creation and the first grant succeeded at once. Then 250 frames of the old holder were played beyond the cut, and 250 of the new one on the registry's side, in two runs of two. With the room in the backup, the grant got `barrier_pending`.

**Cause.** `RegistryState.leap` fences the slots and the backup's rooms. A room that only the replaced records have gets no fence, and a new room's first grant waits only for fences of its name.

**Fix.** None yet. No code was tried, for lack of time to check a change to fencing.

**Left to try.** `salvage` could add a fence for each room of the replaced records that the backup lacks, which helps only while those records exist. To have first grants wait for the restore's fences of slots would cover lost disks too.

**Tests.** `RecoveryTest.norInARoomThatIsMadeAgain`, which is expected to fail, beside `admitsNoSpeakerAfterARestoreWhileALaneIsNotHeard`.
