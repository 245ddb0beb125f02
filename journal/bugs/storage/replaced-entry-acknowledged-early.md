# An entry that replaced a synced one was acknowledged before its own sync

**Found by** a model's reading of Ratis's log worker, in search of siblings of [the resent entry](acknowledged-before-sync.md). It was then shown in one process.

**How it showed.** A new leader overwrote a follower's uncommitted tail, and sent two requests in a row. The first was acknowledged with no sync.

**Cause.** The worker completes a write at once if its index is no higher than the last that it synced, and a truncation does not lower that mark.
The log's public flush index does fall, but only when the truncation's turn comes.

**Fix.** `Acknowledgements` first waits for all earlier appends, which include any truncation, and then for the flush index.
Two other readers of that index now wait for the same: a member that asks for votes, since a leader counts itself by it, and one that takes a snapshot from its leader.
Those two are reasoned, and have no test of their own.

**Cost.** Such a reply is up to 1 ms later than its sync, since Ratis announces none. A candidate asks for votes only once its appends are done.

**Test.** `AcknowledgementsTest.anEntryThatReplacesASyncedOneIsAcknowledgedOnlyOnceItIsSyncedToo`.
