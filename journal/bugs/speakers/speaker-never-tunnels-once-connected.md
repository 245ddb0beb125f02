# A speaker that lost UDP to both brokers never tunnelled

**Found by** a model-run test of the players.

**How it showed.** With UDP to the doors still open, the room was silent for all of the 30 s that were watched.

**Cause.** A destination that had once answered counted as cut off only when everybody was silent, and a door answered each second.

**Fix.** The brokers are judged as a group too. When all have been silent for 1.5 s, none counts as having answered.

**Cost.** A speaker whose two brokers are both dead tries tunnels to them.

**Test.** `ReachabilityTest.brokersThatAllFallSilentAreCutOffThoughADoorAnswers`.
