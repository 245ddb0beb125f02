# A wrong clock put two joins in the wrong order

**Found by** a reading of the manual's own limits, and by the fix of [the presence recipe](presence-drops-listeners.md).

**How it showed.** Somebody left a cell whose clocks were 30 s fast, and joined another with no receipt. A look-up showed the older seat until its lease ran out.
And a reader of presence who had seen the departure, and then paused for over a minute, never had them on its roster again.

**Cause.** A generation was the voice server's own wall clock. Presence mends a wrong order by raising the seat above the departure, but it learned of the departure from the cell that was left, which forgets it after a minute.

**Fix.** A server now keeps the time of a join within 0.5 s of the cluster's clock. That leaves the cluster's clock itself, which can step back. So a directory also keeps the highest mark that it has forgotten,
and a cursor the highest departure that its reader was given. A seat below both is raised above the lower of them.

**Considered.** The cluster's clock alone comes late by its way to each server, and would order two joins within one cell worse than a good wall clock does. Either bound alone raises far too many seats:
the first every seat of a reader who is a minute behind, the second every seat of a cell whose page lags another's.

**Cost.** A cursor has one more part, and a snapshot one more number at its end. Somebody who is listed again under a generation over a minute old may be reported with a higher one, which takes a commit.

**Tests.** `WrongClockTest.aLookUpShowsTheLaterJoin…` and `PresenceTest.takesThemInEvenIf…`. The older tests of fast clocks run with one cell's stepped, and with every clock, since one cell's no longer makes a generation fast.
