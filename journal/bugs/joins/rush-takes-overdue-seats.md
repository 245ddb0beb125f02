# A rush took the seats of listeners whose pings were lost

**Found by** a simulated rush, and then a model-run test of a whole show.

**How it showed.** Pings were lost for 6 s during a rush, and a cell of 120 seats kept 213 listeners.

**Cause.** In a rush every overdue seat counted as free, so that a crowd which rejoins need not wait for its own old seats. Anybody could take one.

**Fix.** A join that finds no seat free but an overdue one is admitted only if the directory has its participant seated in the cell, as a restored app already was. Moving the excess away afterwards was rejected, since a cell may have nowhere to send them.

That alone still left 151 in 120 seats on real processes. Some seats had expired in those 6 s, and their listeners came back by ticket. So a sold-out cell now turns back a ticket whose seat the directory's leader saw freed, as [a full room does](cap-exceeded-after-a-dropout.md). That left 124, since servers gave newcomers the last free seats just as tickets took them. So the directory also refuses a join to a cell that is sold out. The leader remembers a freed seat for a minute, so a ticket that returns later, or under a new leader, still gets in.

**A test was replaced.** `FullCellTest` demanded that a crowd of strangers get, within 3 s, the seats of a crowd that had fallen silent. A server cannot tell that crowd from one whose pings are lost, so that test and the limit on seats can both hold only if listeners who still hear are put out. The brief lets joins wait instead. The test now has the same crowd return, under the same limit, and a second test has strangers wait for the seats to expire. A model-run review agreed that the old test was wrong, but showed that both new ones passed with overdue seats never reused. As it asked, a third has the crowd return to a nearly full cell, where that takes 5.3 s in place of 3.1.

**Cost.** A crowd of strangers that needs the seats of one that vanished now waits 5.8 s in that simulation, where it waited about 2.4. Such a newcomer is refused after its token has been checked, and not before. Servers still report overdue seats to each other as free, so a rejoining crowd, lost pings and newcomers all at once may overbook a little; that has not been tried.

**Test.** `OverbookingTest.aRushDoesNotOverbookACellWhoseListenersPingsAreLostMeanwhile` and `listenersWhoseSeatsWereGivenAwayInADropoutDoNotOverbookACell`.
