# A rush of speakers stopped a broker from admitting any more

**How it showed.** When 1,300 speakers came at once, each broker took 1,020, and then none for as long as the test ran. The floor holder who came later was never heard.

**Cause.** The admission queue may have more checks under way than the 256 that `Authentication` allows. A speaker refused for that never ended its turn, so the queue counted 280 turns as under way for good.

**Fix.** The refusal ends the turn.

**Test.** `CrowdedCensusTest`, of which three cases failed.
