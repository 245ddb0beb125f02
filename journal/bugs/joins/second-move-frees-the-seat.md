# A listener who had just moved to a server that restarted lost its seat

**Found by** `drill fuzz --failover`, in seed 800098. It is one of 100 fresh seeds, and 20d58d71 passes it, since that build turned back no ticket.

**How it showed.** In a sold-out cell a phone moved to its standby, which crashed and was back in 145 ms, and moved again. A newcomer got its seat, and the phone heard nothing for over 8 s. A full room did the same in a simulated test.

**Cause.** The directory [keeps a restarted server's seats](quick-restart-gives-seats-away.md), but left out those that another server had seated too. Here that other server was the one that the phone was leaving.
It let go 600 ms after the move, as always. The third server's claim came 36 ms later, and [needed a free seat](rush-takes-overdue-seats.md).

**Fix.** Every seat that the restarted server claimed is kept, unless it is still on trial.

**What failed.** The first guess was that the second move had said goodbye to the first server too early. A trace of the seed showed otherwise.
That guess led to a plan to keep every freed seat for a second, which was not built. It would refuse somebody who joins a full room just after the list has shown a departure.

**Cost.** A listener who had just moved away from that server, and then leaves, has its seat kept for up to 3 s too.

**Tests.** `CapThroughFaultsTest.alsoOneWhoHadOnlyJustMovedToThatServer`, whose two cases fail without the fix, and the seed in `FailoverScenariosTest.aListenerWhoMovesTwice…`. In one run on real processes, a listener whose new server was killed just after a move kept the one seat of a room for which 100 waited.
