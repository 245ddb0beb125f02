# The cluster's own token key lost its audience

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A backend minted with `secrets/token.jwk` and an `aud`. Once that `aud` was added to the key in `jwks.json`, as the changelog says, every command that calls the API was refused. After `keys rotate-token`, the backend's listeners ended with `BAD_TOKEN`.

**Cause.** The commands minted with no `aud` or `iss`, and a rotation listed the new key once and with neither, whatever the old one was trusted for.

**Fix.** Whatever mints with the cluster's secrets names the audience and issuer that `jwks.json` gives that key. A rotation lists the new key once for each listing of the old one.
If the file cannot be read, tokens name neither, as before: nodes then keep their last good set, and the operator must still reach them.

**Cost.** A key that is listed twice uses two of the set's eight places with each rotation.

**Tests.** `KeyFilesTest.mintsForTheAudience…`, `trustsANewKeyForAll…` and `stillMintsWhile…`.
