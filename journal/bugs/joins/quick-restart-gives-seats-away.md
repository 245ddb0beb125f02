# A server that restarted quickly lost its listeners' seats to newcomers

**Found by** `drill fuzz --failover`, in 2 of 100 fresh seeds (800090 and 800098). 20d58d71 passes both. It came with the rule that [every claim needs a free seat](rush-takes-overdue-seats.md).

**How it showed.** In a sold-out cell a voice server crashed, and was back within 300 ms. Eight of its listeners were put out as they failed over, and one heard nothing for 9 s. A full room did the same in a simulated test.

**Cause.** A dead server's seats stay taken until its lease ends, 3 s later, and its listeners have moved by then. One that restarts opens a new lease, which freed them at once. Newcomers took them, and the standbys' claims found the cell full.

**Fix.** The directory's leader keeps such seats for their listeners for as long as a lease lasts, against the cell's seats and against a room's cap.

**What failed.** At first only the seats that nobody had listed were kept. Seed 800098 still failed, and the guess was a standby that had a seat listed at the restart and then stopped playing. Such seats are now kept too. But the guess was wrong: that seed has [a second bug](second-move-frees-the-seat.md).

A model's reading found another flaw. In a capped room, those who were back first went on trial while the rest were awaited, and so counted for nothing against the cell's seats. A listener whose seat is kept now needs no ruling (`alsoInACellThatIsSoldOut`).

**Rejected.** Admitting every claim from a standby would refuse no failover, but would overbook by as many newcomers as had got in.

**Cost.** After a restart, newcomers to a sold-out cell or a full room wait up to 3 s longer for the seats of listeners who do not return. The leader holds one entry for each seat meanwhile.

**Tests.** `OverbookingTest.norThoughTheServerIsBackBeforeItsListenersHaveMoved` and `CapThroughFaultsTest.aFullRoomKeepsItsListenersThroughAQuickRestartOfTheirServer`. All six cases fail without the fix. `alsoOneWhoHadOnlyJustMoved…` covers a seat that another server lists at the restart.

**On real processes**, a full room for 12 had 100 waiting. Its server was killed, a successor that had been started beforehand was plugged in, and the listeners were stopped until 0.8 s after that. All 12 kept their seats. In a build that kept none, newcomers took 8. Each was run once.
