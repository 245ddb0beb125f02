# A refused `stagecast_join` left the room

**Found by** a model-run test of the players.

**How it showed.** With a speaker's token whose `sub` was no valid name, the call returned false, the sound stopped, and the player said `JOINING` for good.

**Cause.** The name was checked only after the old room had been left.

**Fix.** It is checked with the rest of the token, first.

**Cost.** None.

**Test.** `TranslatedClientTest.aRefusedJoinLeavesThePlayerInItsRoom`.
