# After the brokers restarted in a break, an encoder that registered again was not heard

**Found by** a model-run test that followed the manual's two lines for RTP before and after a deploy.

**How it showed.** Nobody heard the holder for about as long as its last run had lasted, while `air` said `on_air`.

**Cause.** Registrations with one SSRC are one source. The old one carried its base to the new brokers, and the new one inherited it. It counts on from the highest sequence in a status, which was 0, since those brokers had admitted nothing.

**Fix.** A broker that took a source's base on its word, and has admitted nothing since, gives the source a new base when a connection without one joins it. So does one that has been without the room's slot meanwhile.
That base is checked against the bookmark as a new source's is.

**Rejected, and not built.** Passing the bookmark's sequence on as the highest: it can be minutes old.

**Cost.** The sequence jumps once if a twin or a backup connects to such a broker.

**Test.** `SourcesTest.anEncoderThatRegistersAgainAfterBothBrokersRestartedInABreakIsHeard`.
