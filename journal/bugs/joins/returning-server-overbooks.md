# A server that restarted in a sold-out cell gave away the seats that it owed

**Found by** a model-run test of crowds.

**How it showed.** Restarting three sold-out servers in turn left 355 listeners in 300 seats.

**Cause.** A server works out what it owes from its peers' reports. Just after a start it had few or none, and could already commit joins.

**Fix.** The directory refuses a join once the cell has as many listeners as seats, whatever the server believes.

The first fix had a new server owe all its seats until it heard as many servers as its peers did. It worked, but kept a restarted server from the doors for one report, which failed `FlakyPathTest`. The directory's rule was needed [anyway](rush-takes-overdue-seats.md), so that one was deleted.

**Cost.** None.

**Test.** `OverbookingTest.aServerThatReturnsToASoldOutCellDoesNotOverbookItBeforeItHasHeardItsPeers`.
