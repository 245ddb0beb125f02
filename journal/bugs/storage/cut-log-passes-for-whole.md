# A log whose end was corrupt or missing passed for whole

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** `records stop-waiting` and `records recover` succeeded on such a member, and lost 32 of 40 acknowledged rooms.

**Cause.** Garbage with nothing sound after it was taken for a write that a power cut tore, and nobody compared the log's end with the note of how far it had been synced.

**Fix.** A log that ends before the note is damaged. The note is lowered, and synced, before a leader cuts the log back or replaces it by a snapshot. It is also brought up to the last sync while the log is idle.

**Cost.** One more sync when a log is cut back. A crash just then, with earlier writes still queued, can mark a sound member as damaged, and it is refilled.

**Left.** The note is not synced with each write, so after a power cut it misses rot in the last seconds' entries.

**Test.** `StoredFormatTest.aLogThatEndsBeforeWhatWasSyncedIsDamaged`; `aLogThatALeaderHasCutBackIsWhole` guards the other side.
