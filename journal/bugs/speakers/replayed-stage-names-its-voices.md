# A replay of a stage said that its voices were talking

**Found by** a model-run test of the players.

**How it showed.** A clip of Ann and Bo, played into a room with no stage, made clients name both. Ann's own player skipped nearly all of it.

**Cause.** The names ride in the Opus padding, which files keep, and every reader believed them in any speaker's packet.

**Fix.** Brokers turn the list into zeros in every packet that is not a mixer's. Checking the grant's holder instead would have taken four readers, a question from each listener, and new apps.

**Cost.** Such a packet no longer arrives byte for byte. Its sound and its length are the same.

**Test.** `WithoutAStageTest.aReplayOfAStageNamesNobodyAsTalking`.
