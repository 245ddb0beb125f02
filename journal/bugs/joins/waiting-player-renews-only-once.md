# A player that waited for a seat renewed its token only once

**Found by** a model-run test of the players.

**How it showed.** In a full room, with a source that always had a fresh token, it ended with `TOKEN_EXPIRED` at the second expiry.

**Cause.** Only a seat showed that a renewed token had been good. The microphone, the monitor and the Swift client each had a copy of that rule.

**Fix.** One class holds the rule for the three in Java: give up only if the source gives the same token again, or one that is refused within 5 s. Comparing the tokens alone would never end with a backend whose clock is wrong, and would have every listener ask it each second. The Swift client has the same 5 s, and has not been compiled.

**Cost.** None.

**Test.** `PlayerEndToEndTest.aPlayerThatWaitsForASeatRenewsItsTokenAsOftenAsItExpires`.
