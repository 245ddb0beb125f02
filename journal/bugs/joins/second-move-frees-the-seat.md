# A listener who moves twice can lose its seat in a sold-out cell (open)

**Found by** `drill fuzz --failover`, in seed 800098. It is one of 100 fresh seeds, and 20d58d71 passes it, since that build turned back no ticket.

**How it shows.** A phone moves to its standby, which crashes at once, and moves again. A newcomer gets its seat, and the phone is put out and hears nothing for over 8 s.

**Cause.** A listener stays listed through a move because it keeps its former server until the new one has answered. It has room for only one former server, so the second move says goodbye to the first, which holds the only claim that the directory knows of.
The third server's claim comes 36 ms later. It has not stood by for long, so [it needs a free seat](rush-takes-overdue-seats.md).

**Fix.** None yet, and none has been tried. The directory could keep every freed seat of a sold-out cell for its listener for a moment, as it does [after a restart](quick-restart-gives-seats-away.md). That would cover released clients too, and would cost each waiting newcomer that moment.

**Test.** `FailoverScenariosTest.aListenerWhoMovesTwiceInASoldOutCellKeepsItsSeat` is expected to fail. It rests on that seed's draws.
