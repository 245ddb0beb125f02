# One room's admin could use up the cluster's removals and open calls

**Found by** a reading of the manual's own caveats.

**How it showed.** After one room had removed as many as the catalog holds, nobody could be removed anywhere. Its open calls got every other caller 503.

**Cause.** The registry did not know that a caller's token named a room.

**Fix.** `RoomShares`: such a caller gets one more only while more are left than all rooms would hold if none had more than its own. That needs no quota. The last sixteenth is for tokens that name no room.

**Tried.** Comparing the room's own count with what is left. Each greedy room then halved the rest, so a dozen or two used it up. Now n of them leave one part in n + 1.

**Cost.** A removal by such a token goes through the log twice; not measured. One room's token gets about half of each limit. Enough rooms still fill any finite pool for other rooms' tokens, by arithmetic some 15 for diagnoses and 850 for removals, but not for the backend's.

**Tests.** `FullCatalogTest`: `oneRoomsAdminLeavesRemovalsForTheOthers`, `oneRoomsAdminLeavesOpenCallsForTheOthers`, `thirtyRoomsAdminsLeaveRemovalsForAnother`, `manyRoomsAdminsLeaveOpenCallsForAnotherOrElseForTheBackend`. `RoomSharesTest`.
