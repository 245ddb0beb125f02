# A C speaker that muted between words lost the next ones

**Found by** a model-run test of the players.

**How it showed.** With words and pauses of 0.2 to 0.4 s, a near listener lacked 9% of the blocks, and one 40 ms away 19%.

**Cause.** The clock took the pauses for a device's habit of giving sound in bursts, and dated the next words from before them.

**Fix.** [The shared clock](../../decisions/one-clock-for-live-sound.md) learns no habit. A gap counts as a pause if the library's own thread ran through it and no backlog follows.

**Cost.** The first block after a pause is sent 10 ms later.

**Test.** `TranslatedClientTest.aSpeakerThatMutesBetweenWordsHasEachHeardAtOnce`.
