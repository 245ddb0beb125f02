# One slow or lying cell had every read of lists and presence refused

**Found by** simulated floods, and reading.

**How it showed.** A cell that kept saying it was behind had all reads of pages refused. A lossy one had up to a third refused.

**Cause.** A read began only when every cell had room for it.

**Fix.** A read that has waited too long goes ahead without that cell, and names it as silent, if it has been behind for twice as much of the last second as any other. At first no other cell could have been behind at all. But the reads that a lossy cell has held up fill a healthy one's window for a moment, so with 80% of loss over 1,000 of 4,000 reads were still refused. Now none is.

**Cost.** In a real overload of one cell, readers may get pages that lack it in place of a 503.

**Test.** `CellSurveyTest.aCellThatSaysItIsBehindForGoodCostsReadersOnlyItsOwnPart` and `soDoesOneThatLosesMostDatagrams`.

**Left.** A cell that claims a newer seat of a listener's own device still hides the true one from lists. Showing both would list every honest mover twice, and the old cell cannot tell the two cases apart until it misses the listener, which may take longer than a read has. In both cases the registry gets the same two replies. The old server misses a listener after 4 to 7 s, and a read has 3 s, so no rule can answer both rightly.
Believing a cell for only 10 s about the same old seat would help just those who read again and again, and could list twice an honest device that returns by ticket and moves again. Neither was built.
