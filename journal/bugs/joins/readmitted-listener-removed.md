# A listener who had been let back in ended with REMOVED

**Found by** a model-run test with short cuts, on real processes.

**How it showed.** While a cell was cut off for 0.7 s, a participant was removed, and joined that cell with a token from after the removal. When the link was back, the listener ended for good.

**Cause.** So that a removal ends running sessions whatever the clocks say, a session was dated by the last removal that its server knew of, and not by its token. An earlier removal that came late passed for a later one.

**Fix.** A new session goes by its token's date. It gets the strict date once it has been fed for 1.5 s, since removals come wherever audio does.
A model-run test of that fix cut the registry off, with a removal in it and audio going on. So for that time the server must also have [word of the registry](new-room-said-not-to-exist.md), as a broker must to date a speaker strictly.

**Cost.** A removal within a session's first two seconds, or while it has had no audio or no word of the registry yet, goes by the clocks. It misses the session only if the cluster's clock is so far behind that the same token would be let in afresh.

**Test.** `StaleCatalogTest.aRemovalThatACellLearnsLate…` and `.norDoesOneThat…`.
