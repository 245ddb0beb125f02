# In a cell that was being left, listeners redialled a standby without a pause

**Found by** a model-run test on real processes.

**How it showed.** Sixty listeners could not leave their cell yet, and one of its servers was killed. The others refused 1,600 to 2,200 handshakes a second, and nobody had a standby.

**Cause.** Servers named standbys that then refused because of the cell's drain or the room's assignment. The SDK asked for another at once after any refusal.

**Fix.** A cell takes its own tickets until its drain's deadline, so its listeners can still fail over. A draining server refuses as before. After two refusals in a row the SDK waits for its usual ping.

**Not done.** Naming no standby in such a cell would end the storm too, and leave the next loss uncovered.

**Cost.** After two refusals, a third server is tried up to 3 s later.

**Tests.** `WayBackTest`: `listenersWhoCannotLeaveTheirCellYetAreGivenNewStandbys` and `aListenerWhomEveryStandbyRefusesDoesNotAskWithoutAPause`.
