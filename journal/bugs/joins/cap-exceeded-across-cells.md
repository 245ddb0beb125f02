# A room of several cells exceeded its `max_listeners`

**Found by** a reading of the manual's own caveats, and then shown in the simulation.

**How it showed.** A room for four got eight when one cell was cut from the registry, or when listeners came back from a dropout after another cell had given their seats away.

**Cause.** Cells went by the registry's sum, which dropped a silent cell after 5 s. Whoever showed a receipt or a ticket was held only to its own cell's count.

**Fix.** [Each cell holds a share of the cap](../../decisions/shares-of-a-cap.md). That entry has the cost.

**Test.** `RoomLimitsTest`: `theCapHoldsAcrossCellsWhileOneIsCutOff…`, `aNewLeaderOfTheRegistry…` and `listenersWhoseSeatsWentToAnotherCell…` failed before. `aCrowdThatReachesAllCells…` now asks for the exact cap, and `theListenersOfAFullRoomKeepTheirSeats…` guards the movers; both passed before too.
