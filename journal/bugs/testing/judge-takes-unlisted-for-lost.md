# The drill's judge reported an assignment lost that the directory had

**Found by** a deploy rehearsal whose clients stood still for 14 s.

**How it showed.** `lost_acks`, with "the directory has nothing". Stopping the drill alone does not repeat it, since its listeners notice first. Stopping it for 14 s and waking its clients' threads last
does: 30 of 30 were reported lost, while the API gave the one that we looked up with its cell and generation, and no server.

**Cause.** A server unseats a listener that is silent, and the directory keeps the assignment unclaimed. `Backend.readAssignment` passed that on as none at all, and `Listing` knew of no fault, so one such read was a loss.
A 503 or a silent cell was never misread; `BackendTest` pins that. The rehearsal's own record is gone, so that it met this very case is an inference.

**Fix.** A kept assignment reaches the judge as such, and a seated listener who is only unlisted counts under `half_joins`. After the drill itself has stood still, a listing has the same 10 s to come right as after a fault. Such a run is void anyway.

**Cost.** None.

**Tests.** `BackendTest`, and `ListingTest`: `callsAnAssignmentThatIsKeptUnlistedAndNotLost`, `letsAListingLapseWhileTheDrillStoodStillButNotForGood`.
