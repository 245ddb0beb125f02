# A browser with a mark that only a lost broker gave out stayed silent

**Found by** reading, while [the numbering was made to heal](../../decisions/healing-the-numbering.md). It takes two faults, and has not been seen on real processes.

**Cause.** A listener that has heard a source with high numbers drops the frames of one with lower numbers. The SDK tells its server of such a mark, and browsers told nobody.
A WHEP player's standby can likewise be left the mark of its lost owner.

**Fix.** The browser client sends `!stuck GRANT SEQUENCE` once its mark has kept fresh frames out for 130 ms, and a WHEP cohort does the same within its server. Both take the SDK's way to the brokers, with the same limits on what is believed.

**Cost.** One more order on the socket, which older servers ignore.

**Test.** `move.test.ts`, "tells its new server of a mark", and `RivalSourcesTest.soDoesABrowserThatTellsOfItsMark`. The WHEP cohort's part has none.
