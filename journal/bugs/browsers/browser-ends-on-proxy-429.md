# A proxy's 429 ended browser listeners for good

**Found by.** A model-run test of the browser client in Chromium.

**How it showed.** Behind a rate limit, listeners that reconnected after a failover ended with `bad_request`.

**Cause.** Any answer under 500 that was not in the relay's words counted as a bad offer.

**Fix.** Only 400, 413, 415 and 422 do. The rest is `unavailable`, and is tried again. A `Retry-After` that is a date no longer cancels the back-off.

**Cost.** A wrong URL that answers 404 is tried until the client is closed.

**Test.** `recovery.test.ts`: what a proxy answers in the relay's place.
