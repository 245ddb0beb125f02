# A directory took assignments that its heap could not hold

**Found by** a reading of the manual's own caveats.

**How it showed.** A directory with a heap of 128 MiB took assignments up to the same million as any other, which need several times that.

**Cause.** Only their number was limited.

**Fix.** The directory weighs them, snapshot included. A leader that is past what its own heap or a follower's leaves beside the catalog logs batches as `WhileFull`, which make no new assignment on any member.

In turn it reports only what its assignments leave as its room for the catalog, which could otherwise grow into them. They leave it an eighth, for removals.

**Cost.** A full directory can now stop new rooms, beyond about 15,000, as a small heap can. A new tag in the directory's log. A small directory refuses newcomers sooner. The weights come from earlier measurements, and no real process was filled to check them.
Past 48 MiB of assignments, a leader that takes joins asks its followers for their heaps five times a second.

**Still open.** The catalog is not held to the memory of the smallest cell. Every role holds all of it, so either that cell runs out, or one cell's word stops rooms in all the others,
which isolation forbids and `FullCatalogTest.oneCellsWordStopsNoRoomButThatOfTwoDoes` guards. That test and the next do the same to a cell, and ask for opposite answers. Believing only a cell that was always small would not help one that is made smaller, and one cell could still lie when it is added.
Keeping both takes a catalog that a cell can hold in part, which has not been tried. `keepsTheCatalogWithinTheMemoryOfEveryCell` is expected to fail.

**Test.** `DirectoryMemoryTest`.
