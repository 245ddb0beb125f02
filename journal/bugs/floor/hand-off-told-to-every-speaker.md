# A hand-off among thousands of speakers stalled both brokers

**Found by** a model-run test of the clients.

**How it showed.** With 10,000 silent speakers in a room, a plain hand-off silenced it for up to 0.84 s, and another room for up to 0.75 s.

**Cause.** Each step of a hand-off, each bookmark and each removal sent a status to every speaker of the room in one turn, at both brokers at once. Each speaker answered.

**Fix.** The floor's changes go only to those who gain or lose it, and a removal only to whom it names. Nothing in the others' status had changed but its version.

**Cost.** None.

**Test.** `BusyBrokerTest.aHandOffIsNoNewsToTheRoomsOtherSpeakers`.
