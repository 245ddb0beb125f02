# In a lone cell with a dead bridge, a restore stops every floor

**Found by** a model-run test of [the fix that caused it](../recovery/restore-asks-the-wrong-broker.md), on real processes.

**How it showed.** One cell had two `voice bridge` nodes. After a backup, a spare took lane A's slot, and lane A's bridge died. Grants still worked. The backup was then restored, with every broker up and no cut, and every grant got `barrier_pending`, in two runs of two. Before that fix they succeeded.
The dead bridge cannot be taken out of the cluster file, since it is its lane's last. A successor that is added gets no vote.

**Cause.** The restore fences a slot that has moved with its holder unknown (`?`). No broker can confirm for that, so the barrier waits for the lane's lone voter, though both possible holders are known and answer.

**Fix.** [A restore now waits for every broker](../../decisions/a-restore-waits-for-brokers.md), and for no voter.

**Test.** `RestoredRegistryTest.grantsInALoneCellWithADeadBridgeThoughASlotHadMoved`.
