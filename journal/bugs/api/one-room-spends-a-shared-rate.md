# One room's flood used up the keys, or the reads of quality, of all

**Found by** a model-run test of the registry, on real processes.

**How it showed.** While one room's token sent writes as fast as it could, two thirds of another room's writes got 503. One loop of reads of quality had 13 of the operator's 15 refused.

**Cause.** Each had one allowance for all callers, which went to whoever asked most often.

**Fix.** `SharedRate` gives a room more only while more of the burst is left than it has lately taken, so those that flood never empty it. A main room keeps a part whatever is left. Tokens that name a room get half of the reads of quality together.

**Cost.** A main room's flood is thinned too. A room's token can read quality 10 times a second, and not 20.

**Test.** `KeyBudgetTest.oneRoomsFloodGetsNoOtherRoomsWriteRefused`, `CellSurveyTest.oneRoomsReadsOfQualityLeaveSomeForOtherRoomsAndTheOperator`.
