# Listeners who changed cells counted twice in a room's peak

**Found by** a model-run test of the registry's rooms.

**How it showed.** A room of 10 was assigned to another cell, and its totals had a peak of 20. The death of a cell did the same.

**Cause.** The old cell counts a mover for a moment after the new one does, and a dead cell's count stands for 5 s.

**Fix.** A cell that is being left, because it drains, is silent, has no feed or may no longer have the room, is added only to what the others had 10 s earlier. Whoever it still has by then had not moved.

That alone failed for a dead cell: its listeners were counted elsewhere before it had missed an answer. So the sums of the last 5 to 10 s are dropped when a cell is found to be leaving. A model-run test of the first fix found the case of the cell with no feed. The highest count of a single cell always stands.

**Cost.** A peak across several cells that lasts only seconds, during a move or just before one, can be missed.

**Test.** `RoomLimitsTest.listenersWhoChangeCellsCountOnceInThePeak`.
