# The tools took a damaged or half-filled disk for a whole one

**Found by** a reading of the code.

**How it showed.** `records recover` dropped the rest of a damaged log without a word. `stop-waiting` counted a disk that was still being filled. A file that was set aside replaced an earlier one of its name.

**Cause.** A member that had started empty left no trace of that, and `recover` did not look at the mark of damage.

**Fix.** Such a member is marked until it has caught up. `recover` says from where the log is missing, and needs `--accept-loss`. What is set aside gets a free name.

**Cost.** One more option on the way back for a damaged group of one.

**Test.** `OperatorTest.doesNotCountADiskThatWasStillBeingFilledAsWhole`, `FailingDiskTest.aSoleMemberWithDamageWaitsForTheOperator`, `StoredFormatTest.neverReplacesWhatItHasSetAside`.
