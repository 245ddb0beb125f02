# The diagnosis gave causes that it could not know

**Found by.** A model-run test of the console in Chromium.

**How it showed.** For a room whose only cell was drained it pointed at the token or full seats. Of somebody who had moved to a cell whose directory then died, it said "has left".

**Cause.** It did not look at drains, and a lapsed record in one cell went before the silence of another.

**Fix.** It says when the room has no open server, always names the cells that do not answer, and says "has left" only if all do. A cell that does not describe its servers is no longer taken to be unfed.

**Cost.** None.

**Test.** `operator.test.ts`: the last two tests.
