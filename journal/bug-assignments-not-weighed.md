# A directory took assignments that its heap could not hold

**Found by** a reading of the manual's own caveats.

**How it showed.** A directory with a heap of 128 MiB took assignments up to the same million as any other, which need several times that.

**Cause.** Only their number was limited.

**Fix.** The directory weighs them, snapshot included. A leader that is past what its own heap or a follower's leaves beside the catalog logs batches as `WhileFull`, which make no new assignment on any member.

**Cost.** A new tag in the directory's log. A small directory refuses newcomers sooner. The weights come from earlier measurements, and no real process was filled to check them.
A catalog that grows beside a full directory can still make it run out. Past 48 MiB of assignments, a leader that takes joins asks its followers for their heaps five times a second.

**Still open.** The catalog is not held to the memory of the smallest cell. Every role holds all of it, so either that cell runs out, or one cell's word stops rooms in all the others,
which isolation forbids and `FullCatalogTest.oneCellsWordStopsNoRoomButThatOfTwoDoes` guards. Keeping both takes a catalog that a cell can hold in part. `keepsTheCatalogWithinTheMemoryOfEveryCell` is expected to fail.

**Test.** `DirectoryMemoryTest`.
