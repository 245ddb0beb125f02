# Listeners who came back by ticket overbooked a sold-out cell

**Found by** the [fix for a rush](rush-takes-overdue-seats.md), which left it.

**How it showed.** In the simulation, 30 listeners whose seats had been given away got back in, if they had been gone for 100 s or the directory had a new leader.

**Cause.** A ticket was turned back only if this leader remembered freeing its seat.

**Fix.** Every claim that is not listed needs a free seat, unless a leader has admitted it before. [The servers say which those are](../../decisions/shares-of-a-cap.md#tickets), so the leader needs no memory of it.

**Cost.** A byte in each claim. Under a new leader, a listener who has no seat hears for up to 3 s before it is turned back.

**Test.** `OverbookingTest.listenersWhoseSeatsWereGivenAway…`, whose three new cases failed before. `aSoldOutCellRefusesNoFailover…` guards the other side.
