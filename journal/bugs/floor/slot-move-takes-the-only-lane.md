# A planned move took away a cell's or a room's only lane

**Found by** a model-run test of the floor under faults.

**How it showed.** With one cell's lane B bridge down, draining lane A's broker, or evening out its slots, silenced that cell for 540 to
680 ms. Draining both of a room's brokers lost up to 26 frames for everybody.

**Cause.** A move asked only whether every broker answered. It did not ask about the other lane's bridges, and a spare counted as steady
from the moment that it got a slot, before any speaker had found it.

**Fix.** Moves go by [the rule for every deposal](registry-deposes-both-lanes.md), which also wants the other broker to have held its slot for 2 s.
A move waits too while a holder is connected to the leaving broker alone. That ends at the drain's deadline, or one speaker could stop a drain for good.

**Cost.** A drain waits, past its deadline, until the cell's other bridge is back. Draining both lanes takes 2 s longer.

**Tests.** `NeededLaneTest.movesNoSlotWhileItsLaneIsSomeCellsOnlyOne`, `movesTheSecondOfARoomsSlotsOnlyOnceTheFirstCarriesAgain`,
`keepsTheOnlyBrokerThatTheHolderReachesUntilItsDrainsDeadline`.
