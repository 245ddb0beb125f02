# A cell with no directory kept its share of a room that had left it

**Found by** a model-run test of the core on real processes.

**How it showed.** A cell lost its directory, and the operator drained it and assigned its room for 6 to another. The room then admitted 2, though it was empty and its only cell was healthy.

**Cause.** Only a cell's directory gave seats back, unless all its servers were without audio. A drained cell's servers keep running.

**Fix.** A cell that has been silent for 10 s loses a room's share 10 s after its drain's deadline, or after the room was assigned away. Its servers follow both with no directory, and the wait lets their listeners move first.

**What failed.** A directory that was only cut from the registry knew nothing of this. A model-run test undrained such a cell, and it filled its old share: 9 heard in a room for 6. Now each server's heartbeat says when it last saw its cell drained or a capped room leave (`Closures`). A silent directory whose catalog is older gives up all its shares.

**Cost.** Such a cell takes no newcomers to any capped room of several cells until it reaches the registry. An assignment has no deadline, so stock WHEP players stay behind, and are not counted until the directory is back. Asking the brokers who still takes the room would have let one such player hold the whole share.

**Tests.** `CapThroughFaultsTest.aCellThatWasEmptied…` and `norDoesItFillItsOldShare…`.
