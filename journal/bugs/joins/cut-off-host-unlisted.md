# The listeners of a host that was cut off with its bridge were not listed

**Found by** `TrueListsTest`, in the simulation.

**How it showed.** A voice server and a bridge were cut from the rest of their cell, and played on. After 3 s the room's count was 0 of 10, with the cell named as silent.

**Cause.** The directory ended a silent server's lease once any bridge had missed it and none had seen it. Only the other bridge's broker knew better.

**Fix.** The leader asks the registry about such a server, and keeps its lease while the brokers' census names it. A census that is merely incomplete keeps no lease, or a dead host that also had a broker would leave ghosts.

**Cost.** Those who leave that server stay listed until the cut ends. The cell is named as silent meanwhile. A leader that is elected during the cut never learns those seats.

**Test.** `TrueListsTest.itsListenersAreStillCounted`.
