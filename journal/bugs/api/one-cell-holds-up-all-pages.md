# One slow or lying cell had every read of lists and presence refused

**Found by** simulated floods, and reading.

**How it showed.** A cell that kept saying it was behind had all reads of pages refused. A lossy one had up to a third refused.

**Cause.** A read began only when every cell had room for it.

**Fix.** A read that has waited too long goes ahead without that cell, and names it as silent, if no other cell has been behind in the last second.

**Cost.** In a real overload of one cell, readers may get pages that lack it in place of a 503.

**Test.** `CellSurveyTest.aCellThatSaysItIsBehindForGoodCostsReadersOnlyItsOwnPart`.

**Left.** A cell that claims a newer seat of a listener's own device still hides the true one from lists. Showing both would list every honest mover twice, and the old cell cannot tell the two cases apart until it misses the listener, which may take longer than a read has. Only this was reasoned; no change was built.
