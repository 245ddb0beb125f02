# A stage's voices missed the next speaker's first words

**Found by** a model-run test of the players.

**How it showed.** When the floor passed from a stage to one speaker, a voice's player missed 291 to 358 ms more than a fan's.

**Cause.** The monitor stood in for all the room's frames until 400 ms after its last, whatever their grant.

**Fix.** It stands in only for frames of its own grant.

**Cost.** None.

**Test.** `OwnVoiceTest.theSpeakerWhoFollowsAStageIsPlayedFromTheFirstFrame`.
