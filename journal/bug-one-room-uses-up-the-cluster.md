# One room's admin could use up the cluster's removals and open calls

**Found by** a reading of the manual's own caveats.

**How it showed.** After one room had removed as many as the catalog holds, nobody could be removed anywhere. Its open calls got every other caller 503.

**Cause.** The registry did not know that a caller's token named a room.

**Fix.** `RoomShares`: such a caller gets one more only while its room has fewer than are left. That needs no quota, and leaves the others at least as many.

**Cost.** A removal by such a token goes through the log twice; not measured. One room's token gets about half of each limit. A dozen or two such rooms together can still use one up.

**Tests.** `FullCatalogTest`: `oneRoomsAdminLeavesRemovalsForTheOthers`, `oneRoomsAdminLeavesOpenCallsForTheOthers`.
