# An encoder was taken for the slower twin of another

**Found by.** Model-run tests with one SSRC at two nodes.

**How it showed.** An encoder that was restarted at its other node was not heard for as long as its last run had lasted. A backup with the main's SSRC neither waited nor took over.

**Cause.** The SSRC alone made two streams twins, and one that was behind stayed so for ever.

**Fix.** A status now gives the timestamp of the newest admitted frame. A stream is a twin only if its own numbers and timestamps fit that frame, within a second. Any other waits until the newest frame has stood still for 200 ms, and then counts on above it.

That fix had two faults, which model-run reviews of it found:

- A new registration counted the 200 ms from its own start, so an encoder that registered again and restarted lost up to 220 ms. Now the answer to a registration waits until the source has seen whether the frame on air moves, and a repeated one takes over the former's stream.
  Having the broker say how long the frame has stood was not chosen: one that is cut off from the encoder on air would let a backup in.
- A backup took any silence for the first encoder's, so the two swapped when the floor or both brokers had been away. A waiting stream now counts only time in which it had the floor and a leased broker kept answering. When both brokers are new, the other gets 700 ms to find them.

**Cost.** A twin that is over a second behind now counts as a backup. Registering an SSRC that has been on air takes up to 400 ms more. An encoder that starts at another node within 200 ms of the last one's end still waits, since nothing tells it from a backup.

**Test.** `SourcesTest.aBackupWithTheSameSsrcWaitsAndThenTakesOverAndSoDoesTheFirstAgain`, `.anEncoderThat…LosesNothing`, `.encodersWithOneSsrcKeepTheirPlaces…`, and every third seed of `RandomSourcesTest`.
