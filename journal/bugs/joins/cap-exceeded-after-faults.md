# Three more ways past `max_listeners`

**Found by** reading the rules of [the shares](../../decisions/shares-of-a-cap.md). Each was then shown in the simulation.

| How it showed | Cause | Fix |
|---|---|---|
| A room for 6 kept 10 after a cell was cut off for 15 s | Players that cannot change cells stayed seated, while the registry gave their seats away | 10 s after such a cell is back, when those who had moved are off its list, the registry has all cells count. The cell that was away puts out the surplus, the latest to join first |
| A room for 4 had 8 while the registry was down | A ticket beyond its cell's share heard for as long as the cell could not ask | After 2 s it is refused like a newcomer, if the cell knows its share. That has a seat for every failover |
| A room for 1 had 2 after an election | A standby had outlasted its seat. Only the old leader had seen the seat freed, so the new one took the standby's claim for a failover | A server that frees a seat in a capped room tells its standby, whose claim then counts as new |

**Not built.** One rule for all three: any cell that stays over its share puts the surplus out. A cell that lies about its seats could then empty the others' rooms, and in the third case the wrong listener would go.

**Cost.** The first fix ends joins that were acknowledged, though only those of a cell that had been silent for 10 s. The third sends a standby some 20 bytes for each listener who leaves a capped room.

**Tests.** `SeatGivenAwayTest`, and `CapThroughFaultsTest.aTicketWhoseSeatWentToAnotherCell…`.
