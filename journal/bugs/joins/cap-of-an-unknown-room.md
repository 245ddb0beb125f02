# A directory that was cut off from the registry ignored the cap of a newer room

**Found by** a model-run test of the registry's rooms.

**How it showed.** 30 listeners got into a room for four.

**Cause.** Voice servers also get the catalog through the brokers, but a directory follows only the registry. It took a room that it lacked for one with no cap.

**Fix.** A server states the cap with each claim, and the directory uses nothing else. Refusing unknown rooms would have stopped joins to rooms with no cap.

**Cost.** One more byte for each claim between nodes, or a few in a capped room.

**Test.** `RoomLimitsTest.aDirectoryThatHasNotHeardOfARoomKeepsItsCap`.
