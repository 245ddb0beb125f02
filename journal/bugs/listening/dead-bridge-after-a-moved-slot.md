# In a lone cell with a dead bridge, a restore stops every floor (open)

**Found by** a model-run test of [the fix that caused it](../recovery/restore-asks-the-wrong-broker.md), on real processes.

**How it showed.** One cell had two `voice bridge` nodes. After a backup, a spare took lane A's slot, and lane A's bridge died. Grants still worked. The backup was then restored, with every broker up and no cut, and every grant got `barrier_pending`, in two runs of two. Before that fix they succeeded.
The dead bridge cannot be taken out of the cluster file, since it is its lane's last. A successor that is added gets no vote.

**Cause.** The restore fences a slot that has moved with its holder unknown (`?`). No broker can confirm for that, so the barrier waits for the lane's lone voter, though both possible holders are known and answer.

**What helps.** Start the bridge again. If its host is lost, put a successor in its place in the cluster file, and run `records recover`.

**Fix.** None yet, and none was tried. Left to try: let the word of every broker of the lane stand in for that of `?`, in `Confirmation`, `Franchise` and `Voters`.
The earlier fix stays, since without it two speakers were heard at once.

**Tests.** `RecoveryTest.takesTheWordOfBothHoldersThoughTheLoneVoterIsDead`, which is expected to fail.
