# After a change of network, clients waited for a token on the old one

**Found by** a model-run test of the players.

**How it showed.** A microphone, and a player amid `changeRoom`, took 14.4 s after `networkChanged()`.

**Cause.** Only a player with no listener asked again.

**Fix.** `networkChanged()` restarts whatever asking is under way, in the player, the microphone and the monitor. The Swift client does the same, and has not been compiled.

**Cost.** None.

**Test.** `PlayerEndToEndTest.aChangeOfNetworkRestartsEveryRequestForAToken`.
