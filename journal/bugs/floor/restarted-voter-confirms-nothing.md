# A voter that restarted while half of its directory was down confirmed no hand-off

**Found by** a model's reading of [the second fix for restarts without the registry](restart-without-the-registry.md), which caused it.

**How it showed.** In the simulation, two of a cell's three directory nodes were down, and its bridges and voice servers restarted. Every grant then got `barrier_pending`.

**Cause.** A voter reports only through room servers that its next run will know to ask. One that had just started could tell that only from most of them.

**Fix.** A room server that has passed on any voter's report under its present list tells the voters whose reports lag. That report shows that the list is in use.

**Still open.** If the remaining room servers restart together with every voter of the cell, nobody remembers such a report.
They then look the same as new room servers, of which the old ones have yet to hear behind a cut. Only a record that outlives them all could tell the two apart, such as the version at which each node was added, and the catalog has none.
So a fix that keeps fencing is possible. The registry would commit, for each cell, the last list that most of its room servers were seen to have, and a voter would trust that. It needs a new command, a stored field, rules for restores and upgrades, and a model of a changing list. None of that was built.
Meanwhile no other speaker is let in, the call answers `barrier_pending`, and it ends when most of the directory is up.

**Cost.** One more small message to a voter whose reports lag.

**Tests.** `VotersTest.handsOffWhenVotersRestartWhileMostOfTheirDirectoryIsDown` and `letsNoVoterReportThroughANewRoomServerThatTheOthersHaveNotHeardOf`. `handsOffWhenAllVotersRestartWithTheLastNodeOfTheirDirectory` is expected to fail.
