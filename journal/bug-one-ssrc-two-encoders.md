# An encoder was taken for the slower twin of another

**Found by.** Model-run tests with one SSRC at two nodes.

**How it showed.** An encoder that was restarted at its other node was not heard for as long as its last run had lasted. A backup with the main's SSRC neither waited nor took over.

**Cause.** The SSRC alone made two streams twins, and one that was behind stayed so for ever.

**Fix.** A status now gives the timestamp of the newest admitted frame. A stream is a twin only if its own numbers and timestamps fit that frame, within a second. Any other waits until the newest frame has stood still for 200 ms, and then counts on above it.

Two encoders with one SSRC cannot tell whose fault a silence was, so they may swap when the floor or both brokers have been away. With SSRCs of their own they do not.

**Cost.** A twin that is over a second behind now counts as a backup. A stream that starts within 200 ms of its registration may wait that long.

**Test.** `SourcesTest.aBackupWithTheSameSsrcWaitsAndThenTakesOverAndSoDoesTheFirstAgain`, and every third seed of `RandomSourcesTest`.
