# Listeners of a server that was cut from its directory lost their assignments

**Found by** a reading of the manual's own limits, and then shown by a model-run test on real processes.

**How it showed.** With one voice server cut from all members of its directory, its listeners heard on. They were unlisted after 3 s, and after 70 s their acknowledged assignments were gone.

**Cause.** The directory took a server that it did not hear for dead, and swept whatever had no claim.

**Fix.** Audio reaches a server only through a bridge, so each member asks the bridges about the servers that it misses (`Lookout`). A server's claims end only if a bridge has missed it too and none hears it.
A sweep needs more: every server has its claims on record, or has been missed by every bridge. Heartbeats now say whether a server's claims are on record, so a cell is also named silent while one claims its seats afresh.

**Considered.** Keeping only the cut server's own assignments is not enough, since a listener can fail over to it during the cut.

**Cost.** While a voice server and a bridge of one cell are both away, nothing is swept there. A cell that reached a million assignments that way would send newcomers elsewhere until one of the two is back or removed. That was [mended later](lost-host-stops-sweeps.md).
A server that is cut off together with the only bridge that feeds it has [its own entry](cut-off-host-taken-for-dead.md). Two new messages between nodes.

**Test.** `TrueListsTest`: the three cases with a cut.

## An assignment that seemed to vanish in a rehearsal

[A rehearsal](../../measurements/rehearsing-operations.md) whose clients stood still for 14 s once reported an assignment that the directory no longer had. The drill's `Backend.readAssignment` gives "nothing" for an assignment that no server claims,
and `Listing` allows not one such read in a run with no planned fault. A client that stands still for 14 s outlasts its lease of 7, so a read that comes before it has taken its seat again is reported so, though the assignment is there.
`TrueListsTest.aListenerThatStandsStillLosesItsSeatButNotItsAssignment` shows that state, and passed before this fix too. That run's records are gone, so this explains its message without proving it.
