# A room of one cell stayed full while the registry was away

**Found by** a model-run test of the registry's rooms.

**How it showed.** All four listeners left, and a newcomer was still refused after 30 s.

**Cause.** The cell went by the registry's last sum, which was its own old count.

**Fix.** A room of one cell ignores a sum that is 5 s old. The sum is not dropped altogether, because it keeps seats for listeners who are still moving in after `room assign`.

**Cost.** None. A room of several cells still goes by the last sum until the registry is back.

**Test.** `RoomLimitsTest.aRoomOfOneCellThatEmptiesWithoutTheRegistryFillsAgain`.
