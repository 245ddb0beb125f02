# After a restore, the barrier took the word of a broker that had lost its slot

**Found by** a model-run test of [an earlier fix](restore-forgets-newer-voters.md), on real processes. The bug is older than that fix.

**How it showed.** In a cell whose bridges vote alone, a spare took a slot after the backup. It was cut off with its lane's bridge during a restore. A grant got 200, and the old holder was still played beyond the cut.

**Cause.** The word of a slot's last holder stands in for a lone voter's report. After a restore that was the backup's holder, which was idle and confirmed at once.

**Fix.** A restore compares each slot's holder with that of the records which it replaces. If they differ, or the backup has none, the slot is fenced with its holder unknown (`?`).
No broker can confirm for it, so the barrier needs the voters, and waits out the lease. To take the replaced records' holder would be wrong when those are an old image.

**Cost.** After such a restore, floors wait for one broker lease, and for a lone bridge until it is heard, or [has a successor and the registry is recovered](../listening/dead-bridge-after-a-moved-slot.md). One more kind of command in the log.

**Still open.** If the records of the move are lost, the barrier asks the wrong broker.
Tried: take every holder as unknown when no records are replaced, as after lost disks and in every recovery. On real processes that closed the case.
But a recovery of a small cell that had also lost one voice machine then gave no floor, where it does now. That takes fewer faults than the bug, so it was left out.
Left to try: the same for a restore alone, for which the log must tell the state which of the two it is.

**Tests.** `RecoveryTest.takesNoWordOfABrokerThatHasLostItsSlotSinceTheBackup`, `fencesASlotThatWasVacantInTheBackup`, and `takesNoneThoughTheRecordsOfThatAreLost`, which is expected to fail.
