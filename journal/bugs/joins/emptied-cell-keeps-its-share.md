# A cell with no directory kept its share of a room that had left it

**Found by** a model-run test of the core on real processes.

**How it showed.** A cell lost its directory, and the operator drained it and assigned its room for 6 to another. The room then admitted 2, though it was empty and its only cell was healthy.

**Cause.** Only a cell's directory gave seats back, unless all its servers were without audio. A drained cell's servers keep running.

**Fix.** A cell that has been silent for 10 s loses a room's share 10 s after its drain's deadline, or after the room was assigned away. Its servers follow both with no directory, and the wait lets their listeners move first.

**Cost.** An assignment has no deadline, so stock WHEP players stay behind, and are not counted until the directory is back. Asking the brokers who still takes the room would have let one such player hold the whole share.

**Test.** `CapThroughFaultsTest.aCellThatWasEmptied…`.
