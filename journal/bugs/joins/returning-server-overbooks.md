# A server that restarted in a sold-out cell gave away the seats that it owed

**Found by** a model-run test of crowds.

**How it showed.** Restarting three sold-out servers in turn left 355 listeners in 300 seats.

**Cause.** A server works out what it owes from its peers' reports. Just after a start it had few or none, and could already commit joins.

**Fix.** Each report says how many servers its sender hears. A new server owes all its seats until it hears as many as any of its peers does, or for 3 s. Waiting for every server of the catalog was rejected, since new servers often come in place of dead ones, when a crowd is waiting.

**Cost.** A new server that hears no peer admits newcomers 3 s later.

**Test.** `OverbookingTest.aServerThatReturnsToASoldOutCellKeepsItsSeatsUntilItHasHeardItsPeers`.
