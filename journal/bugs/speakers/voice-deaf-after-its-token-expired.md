# A voice whose token had expired heard nobody on the stage

**Found by** a model-run test of the players.

**How it showed.** A C player was silent whenever its own user talked, for as long as the stage lasted, and said nothing. A Java player had the same fault with a fixed token, or after its token's key was retired.

**Cause.** The monitor connected only when a stage began, with the token of the join.

**Fix.** A player with a speaker's token connects its monitor as soon as it has a seat, and the pass keeps it in. Brokers no longer count a monitor as a rival source, which would have taken every such caster off the forwarding threads. A C player that a resumption let in with an expired token warns that it needs a new one. Ending the player with `TOKEN_EXPIRED` was rejected, since it would throw out listeners who are not on the stage.

**Cost.** Each such player has a session at both brokers, with five pings a second, also while there is no stage.

**Test.** `TranslatedClientTest.aPlayerHearsTheOtherVoicesOfAStageThatBeginsAfterItsTokenHasExpired` and `BrokerThreadsTest.aHolderWhosePlayerHasAMonitorNeedsTheHubNoMoreThanBefore`.
