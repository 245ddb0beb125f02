# A place in another cluster's events was not told `missed`

**Found by** a model-run test of the API, on real processes.

**How it showed.** A reader kept its place, 21, while the cluster was replaced by a new one. Once that had 30 events, the reader got the last ten of them, and no `missed`.

**Cause.** Every cluster's ids began at 1, so a place was known to be foreign only while it lay above the last.

**Fix.** A new cluster's ids begin at [a number taken from the time of its founding](../recovery/restore-reuses-event-ids.md), as they already leap to the time of a restore. A place below that, other than 0, is foreign.

**Cost.** Ids are large from the start, so a backend must keep them in 64 bits. A cluster that an earlier release founded keeps its ids, and so cannot tell the places of another such. One more command, and a number at the end of a snapshot.

**Test.** `ForeignPlaceTest`.
