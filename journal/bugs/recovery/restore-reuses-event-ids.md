# After a founding on a fast clock, a restore gave event ids out twice

**Found by** a model-run test of the operator's tools, on real processes. No release has the bug.

**How it showed.** The registry's first leader was two hours fast. After a later restore, with every clock right, a reader got 4 of 8 new rooms and no `missed`, and a webhook got five ids again.

**Cause.** A new cluster's ids [began at its founding time](../joins/foreign-place-not-missed.md) in microseconds. A restore or a recovery leaps to its own time on the same scale, which was below them.

**Fix.** A founding counts 100 ids a millisecond, and a leap 1,000. The founder's clock would have to be five centuries fast.

**Rejected.** Leaping past the backup's last id. A second restore of that backup would leap to the same place.

**Cost.** A new tag for the founding command. Logs with the old one replay as before.

**Test.** `RecoveryTest.givesNoEventIdAgainThoughItWasFoundedOnAFastClock`.
