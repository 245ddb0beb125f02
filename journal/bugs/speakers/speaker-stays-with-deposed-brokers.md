# A speaker stayed with deposed brokers

**Found by** a model-run test of the floor under faults.

**How it showed.** Both of a room's brokers were cut from the cluster, but not from the speaker. The spares got their slots, and the room stayed silent until the cut healed.

**Cause.** A broker with no lease answered pings as usual, naming itself. The speaker asked the doors only while neither broker answered.

**Fix.** A status says whether its broker has a lease. While neither has, the speaker asks the doors, and does not let those brokers point it back.

**Cost.** One byte at the end of a status. Older speakers pass over it, and keep the bug.

**Test.** `NeededLaneTest.aSpeakerLeavesDeposedBrokersThatStillAnswerIt`.
