# A cut inside a cell doubled a capped room, and its healing put listeners out

**Found by** a model-run test of [the fix for dropouts](cap-exceeded-after-a-dropout.md).

**How it showed.** A host with a voice server and a bridge was cut from its cell for 12 s, and played on. Its 18 seats went to those who waited. When it came back, its listeners were ended as `OVERLOADED`. The excess was old, and the ending was new.

**Cause.** The directory gives a server up on one bridge's word, and freed its seats.

**Fix.** The seats that a capped room loses with a server's lease stay taken until every bridge, or the brokers, have missed that server.

The same test then cut off the host that led the directory, and the bug was back. So a new leader that cannot account for every server keeps the seats of all assignments that nobody has claimed. Refusing all newcomers until every server is accounted for was rejected: one dead host with a broker that has no spare would then shut every capped room until it returns.

**Cost.** While such a host is down, the seats of its listeners who did not fail over stay taken. If it led the directory, so do those that were left in its last minute.

**Test.** `RoomLimitsTest.theSeatsOfAHostThatIsCutOffAndMayBePlayingAreNotGivenAway`, and the test after it.
