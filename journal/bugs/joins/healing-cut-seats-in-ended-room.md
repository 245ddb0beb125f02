# Listeners of a reopened room were seated in the ended one as a cut healed

**Found by** a model-run test on real processes, and by its check of clients' histories.

**How it showed.** A room was ended and opened again while an idle cell's servers heard nothing. Listeners who joined them just before the link healed ended for good with `ROOM_ENDED`.

**Cause.** [An earlier fix](../floor/ended-room-by-name.md) counts on no join committing without a feed. But word of a feed comes every 25 ms, and word of the catalog with a ping, every 200.

**Fix.** A link that has been down is *in step* again once a ping has come, and the catalog has what that claimed. A bridge calls no slot live before then, and a join waits for one such bridge.
A join whose room ends before it is acknowledged gets `UNAVAILABLE`, and is judged afresh when it is made again.

**Cost.** After a link has been down for 0.7 s, joins wait up to 200 ms longer, and in a pause of speech so does the word that the feed is back. No frame waits. Not measured.

**Test.** `StaleCatalogTest.aCutThatHealsWhileJoinsWait…`.
