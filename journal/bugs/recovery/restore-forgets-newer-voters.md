# After a restore from before a cell was added, two speakers had the floor

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** Two of three cells and a broker were cut off during a restore of a backup that had two cells. A grant got 200, and those cells went on playing the old holder.

**Cause.** The restore's barriers counted the backup's voters, 1 of 2, while the running brokers took leases from 2 of 3.

**Fix.** A restore or a recovery takes two more kinds of voters as *former* ones, whom every barrier blocks until enough have confirmed the new catalog:

- those of the records that it replaces, less the bridges that have left the cluster file;
- since those records may be lost or old, the voters that there would be if every cell of the cluster file had its vote.

**Cost.** Floors stay pending until enough of those are heard, and a bridge that the backup lacks may go unheard until `cluster add-node` has been run for it and its cell's directory.
So a file that lists many bridges which do not run holds floors up, until they run or the registry is recovered without them. Two more kinds of command in the log.

**Still open.** If a cell has several bridges in a lane, and the records of its vote's move are lost too, the barrier waits for the wrong one. Waiting for all of them would let any dead spare stop every floor after a restore.

**Tests.** `RecoveryTest.passesNoFenceOfARestoreWithoutCellsThatAreNewerThanTheBackup`, `norWithoutABridgeThatHasTakenOverAVoteSince`, and `norIfTheRecordsOfThatAreLost`, which is expected to fail.
