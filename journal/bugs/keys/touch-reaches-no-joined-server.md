# Touching a key set that was put back did not reach joined servers

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** With a member of the registry down, an earlier `jwks.json` was put back, and touched 3 s later as the manual says. A joined server went on seating the withdrawn key's tokens.

**Cause.** A member read a file's date only when its text had changed, so it kept offering the old date. The same held for `cluster.toml`.

**Fix.** A later date counts as a change, for both files.

**Cost.** None.

**Tests.** `PublicFilesTest.aTouchedKeySet…` and `soIsATouchedClusterFile`.
