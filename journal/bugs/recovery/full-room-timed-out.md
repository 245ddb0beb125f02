# After a recovery, a room full of listeners ended as empty

**Found by** a model-run test of the registry, on real processes.

**How it showed.** One of ten listeners left after `records recover`. Eight seconds later the room ended with `timed_out` and a peak of 0.

**Cause.** The recovered records were an older snapshot and the entries after it, so the room was missing for an instant. `Turnout` dropped its sum, while the cells went on reporting only changes.

**Fix.** A room's count is added up from the cells' copies at each change, so it cannot drift from them. Its totals are dropped only once the room has ended.

**Cost.** One look-up for each cell at each change of a count.

**Test.** `RecoveryTest.stillCountsARoomsListenersAfterARecoveryHasReplayedItsCreation`.
