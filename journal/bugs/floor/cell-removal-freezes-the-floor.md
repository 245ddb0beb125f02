# Removing a cell while a bridge elsewhere was down froze every floor

**Found by** a model-run test of the floor under faults.

**How it showed.** With one of three cells' bridges dead, removing a healthy cell got 200. Every grant and revocation then got
`barrier_pending`, and every further removal 409, until a node with the dead bridge's name ran again.

**Cause.** Two of the three former voters had to confirm the change. One was dead, and the removed one's reports were dropped as foreign.

**Fix.** A removal is refused unless the voters who stay, and are heard, can confirm it by themselves. The message names the bridge to
remove first. A removed voter's reports count until the change is confirmed, which covers a bridge that died too lately to be missed.

**Cost.** Such a removal gets 409.

**Tests.** `VotersTest.refusesARemovalThatThoseWhoStayCouldNotConfirm`, `takesARemovedBridgesWordWhenAnotherHasOnlyJustDied`.
