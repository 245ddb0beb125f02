# A lossy machine beside a paused server can cost over 500 ms (open)

**Found by** `FailoverScenariosTest`, whose schedule 21877 began to fail when other fixes changed the number of datagrams, and so the simulation's dice.

**How it shows.** One machine loses 29% of its datagrams, and a second later another server pauses. A listener of the first hears nothing for 561 ms.

**Not a regression.** Under 200 other throws of the dice, that schedule misses 10 times at e8a1bd69, by up to 780 ms, and 6 times now, by up to 584.

**Cause.** Not traced, and no fix was tried.

**Test.** `FailoverScenariosTest.aLossyMachineBesideAPausedServerCostsUnder500Ms`, with the schedule and limits unchanged, expected to fail.
