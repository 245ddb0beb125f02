# A stage was heard twice when a slower lane's mixer took over

**How it showed.** With the brokers' machines cut from each other, both mixers go on, and listeners change to the second when its first frame arrives. Over a lane that was 80, 150 or 250 ms slower, that frame was of a moment that they had heard.

**Fix.** Both mixers date a frame by its voices. So a voice server drops a new mixer's frames up to the last moment that it passed on of the old one (`MixOverlap`). Listeners get that much silence, and lose nothing.

A longer silence at the start of each mixer was not built. A mixer knows neither how slow its lane is nor whether the other is dead, so every takeover would have paid for the worst case.

A recording had up to 400 ms twice in the same way, on any lanes, and its assembly applies the same rule.

**Tests.** `StageFaultsTest.aMixerThatTakesOverOnASlowerLane…` failed first for those three delays, and so did `RecordedStageTest.twoMixers…`.
