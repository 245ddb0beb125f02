# A restore that opened an ended room again let its removed participants in

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A participant was removed after a backup, and the room was ended. After the restore, the token that had been barred heard the room.

**Cause.** A room's removals ended with it, so the restore had none to carry over.

**Fix.** The registry puts an ended room's removals with [those that have no room](wrong-backup-drops-removals.md), which each restore offers to the catalog that it brings back.

**Rejected.** Reading them from the events. A removal that an earlier restore carried over has none.

**Cost.** That list now fills in ordinary use, up to its 5 MiB, in the registry's memory and snapshots. Only the registry keeps them, so they are lost with all its disks.

**Test.** `RecoveryTest.carriesRemovalsIntoARoomThatARestoreOpensAgain`.
