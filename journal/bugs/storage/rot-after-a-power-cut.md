# After a power cut, rot in the last entries passed for a torn write

**Found by** reading, when [the note of what is synced](cut-log-passes-for-whole.md) was added.

**How it showed.** Such a member counted as whole, so `stop-waiting` or `recover` could lose acknowledged writes.

**Cause.** The note was one sync behind the log, and was not synced itself.

**Fix.** The note is written and synced after each sync of the log, before anything is acknowledged. Syncing it beforehand would not do: every torn write would then count as damage, and a power cut of all members would need a recovery. Ratis has no call between its sync and its acknowledgement except that it waits for a future, so that future does the work.

**Cost.** Each batch of the log takes two syncs in turn, where it took one.

**Test.** `StoredFormatTest.rotInTheLastAcknowledgedEntryIsDamage`. No real power cut was tried.
