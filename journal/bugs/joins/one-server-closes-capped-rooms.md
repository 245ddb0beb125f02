# One deaf server closed every capped room of its cell

**Found by** a model-run test of the core on real processes.

**How it showed.** While one voice server was deaf, or cut from its directory, a new room for 100 admitted nobody in that cell.

**Cause.** A leader refused all newcomers to capped rooms unless it had every server's seats. That was meant for the moments after an election, but one gray server made it last.

**Fix.** Nobody hears without an assignment, and none is forgotten while a server is out of touch. So such a leader counts the room's assignments in place of its listeners (`PossibleSeats`), and admits while they leave a seat in its share. A leader that has inherited its shares now asks the registry at once, so a new room gets one.

The same count decides how many seats a cell gives back. Before, a listener who had just moved to the cut server was not counted, and its seat went to another cell.

**What failed.** The first version never let such a cell ask for a larger share while it counted a seat that might be empty. A model-run test drained another cell beside it, and one past visitor shut out all 14 movers of a room for 20. Now movers always ask, and so do newcomers until those seats exceed the cell's equal part of the room.

**Not built.** Going by the seats that the leader knows would have given away those of listeners who moved to the cut server, and refused their failover later.

**Cost.** Those who leave stay counted while the fault lasts, so a small room with many passing visitors still closes in that cell. `CapThroughFaultsTest.visitorsDoNotUseUp…` is expected to fail.
Any of them may have resumed by ticket on the cut server, so only that server's word can free their seats. Its peers would have to pass its claims on, which was not built.

**Tests.** `CapThroughFaultsTest.aServerThatIsCutFromItsDirectory…`, `norDoesItKeep…` and `theSeatOfOneWhoMoves…`.
