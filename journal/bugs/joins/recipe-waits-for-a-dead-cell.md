# The presence recipe could be read as waiting for a dead cell

**Found by** a model-run test of the core, on real processes.

**How it showed.** With one cell dead, a backend that followed the manual had no roster of any room after 30 s.

**Cause.** Step 2 said to start again once a silent cell is back, and not what to do until then. The relay's answers were right.

**Fix.** It now says to go on without that cell's listeners, as the tests' roster always has.

**Cost.** None.

**Test.** `PresenceTest.beginsAndGoesOnWhileAnotherCellIsDead`, which passed before too, since no code changed.
