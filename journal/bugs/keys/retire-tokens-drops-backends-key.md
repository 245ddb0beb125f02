# `keys retire-tokens` dropped the backend's own key

**Found by** a model-run test of the operator's tools.

**How it showed.** After the backend's key was added to `jwks.json`, the command exited 0, the backend got 401, and the old key still worked.

**Cause.** It overwrote the file with the cluster's own key, without reading it.

**Fix.** `rotate-token` notes each key that it replaces in `secrets/token.history`, and only those are retired. The others are named, and with nothing to retire beside them the command fails. Guessing from a key's place in the file or its `kid` was rejected, since a backend's can look the same.

**Cost.** A key that an earlier release replaced is not in that file, and must be taken out by hand.

**Test.** `KeyFilesTest.retiresTheKeysThatWereReplacedAndNeverTheBackends` and `refusesToGuessWhichKeyIsOld`.
