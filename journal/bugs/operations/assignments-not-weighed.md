# A directory took assignments that its heap could not hold

**Found by** a reading of the manual's own caveats.

**How it showed.** A directory with a heap of 128 MiB took assignments up to the same million as any other, which need several times that.

**Cause.** Only their number was limited.

**Fix.** The directory weighs them, snapshot included. A leader that is past what its own heap or a follower's leaves beside the catalog logs batches as `WhileFull`, which make no new assignment on any member.

In turn it reports only what its assignments leave as its room for the catalog, which could otherwise grow into them. They leave it an eighth, for removals.

**Cost.** A full directory can now stop new rooms, beyond about 15,000, as a small heap can. A new tag in the directory's log. A small directory refuses newcomers sooner. The weights come from earlier measurements, and no real process was filled to check them.
Past 48 MiB of assignments, a leader that takes joins asks its followers for their heaps five times a second.

**Since then.** This left the smallest cell's memory out of the catalog's limit. The catalog now has a budget that the operator sets, and a node that cannot hold it does not start.

**Test.** `DirectoryMemoryTest`.
