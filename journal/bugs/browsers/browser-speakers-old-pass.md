# A browser speaker was handed a pass that was already old

**Found by.** A model-run test in Chromium that took the network away for 165 s.

**How it showed.** One speaker in five ended with `token_expired`, though an interruption of three minutes needs no new token.

**Cause.** The broker renewed the edge's pass each minute, and the edge handed it on every one to two, so the two ages added up.

**Fix.** An edge's pass is renewed each second.

**Cost.** One HMAC a second at each broker for each source that comes through an edge.

**Test.** `SpeakerTest.anEdgesPassHasItsWholeLifeLeftWheneverItIsHandedOn`.
