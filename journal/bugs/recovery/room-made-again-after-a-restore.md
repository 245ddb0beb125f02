# After a restore, a room that was made again under its name had two speakers

**Found by** a model-run test of [the fixes to restores](restore-asks-the-wrong-broker.md), on real processes. The bug is older than they are.

**How it showed.** In a cluster of one cell, a room was made and granted after a backup. A broker and its bridge were cut off with the holder and a listener. The backup was restored, and the backend made the room again.
The creation and the first grant succeeded at once. Then 250 frames of the old holder were played beyond the cut, and 250 of the new one on the registry's side, in two runs of two. With the room in the backup, the grant got `barrier_pending`.

**Cause.** `RegistryState.leap` fences the slots and the backup's rooms. A room that only the replaced records had got no fence, and a new room's first grant waits only for fences of its name.

**Fix.** A restore ends each such room behind a fence, as any room ends, if its floor was held or pending. On real processes the creation and the grant now get `barrier_pending`, and the grant passes once the cut heals. With no cut, both succeed at the first call.
A test of that fix found that a second restore, or one just after the room had ended, dropped the pending fence. Such fences are carried over too. None is raised under an id that another room of the backup has, since it would pass for that room's.

**Cost.** One more kind of command in the log. The next room of such a name waits for a barrier.

**Left.** This takes the replaced records, so it does not help if every registry disk is lost. By reading, nor does it cover a lost room whose slots the backup lacks, or one on other slots than an earlier room of its name in the backup.
To have every first grant wait for the restore's fences of slots would cover the first and the last. That was not tried.

**Tests.** `RecoveryTest.norInARoomThatIsMadeAgain`, `norInOneThatWasEnded…`, and `norInOneWhoseRecordsAreLost`, which is expected to fail.
