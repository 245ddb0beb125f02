# A restore gave votes back to cells that had been removed, and silenced every room

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** With a backup from before two of three cells were removed, both slots stayed vacant and every grant got 503. Each `remove-cell` said to remove the other first.

**Cause.** A restore deposes every broker behind a barrier, which needed two of the backup's three voters.

**Fix.** A restore takes the vote from every bridge that the cluster file no longer lists. The file is already the operator's word on who the registry's members are. A bridge that is heard after all gets its vote again.

**Rejected.** A forced removal would let one command, at any time, pass a barrier over cells that are only cut off.

**Cost.** One more kind of command in the log. If the file wrongly lacks a live bridge, the restore's own barriers do not wait for it.

**Test.** `RegistryStateTest.aRestoreGivesNoVoteBackToBridgesThatHaveLeftTheClusterFile`.
