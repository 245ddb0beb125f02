# A cut inside a cell doubled a capped room, and its healing put listeners out

**Found by** a model-run test of [the fix for dropouts](cap-exceeded-after-a-dropout.md).

**How it showed.** A host with a voice server and a bridge was cut from its cell for 12 s, and played on. Its 18 seats went to those who waited. When it came back, its listeners were ended as `OVERLOADED`. The excess was old, and the ending was new.

**Cause.** The directory gives a server up on one bridge's word, and freed its seats.

**Fix.** The seats that a capped room loses with a server's lease stay taken until every bridge, or the brokers, have missed that server.

A new leader does not know those seats, so the bug remains if the leader is lost too. Refusing all newcomers until every server is accounted for would close that. It was rejected: one dead host with a broker that has no spare would then shut every capped room until it returns.

**Cost.** While such a host is down, the seats of its listeners who did not fail over stay taken.

**Test.** `RoomLimitsTest.theSeatsOfAHostThatIsCutOffAndMayBePlayingAreNotGivenAway`, and the expected failure after it.
