# A broken key set locked the commands out

**Found by.** It was a known issue.

**How it showed.** The cluster's own key had an `aud`, and `jwks.json` was then broken. Nodes kept the set before, and refused every command's token.

**Cause.** The commands took the audience and the issuer from the file alone.

**Fix.** They keep the last good set that they saw in `secrets/last-good-jwks.json`, and go by that while the file is unusable. It stays open for a file that is given an audience and then broken with no command between, since only the nodes ever saw that set. Taking the audience from the broken listing was rejected, since it locks out a cluster whose last good listing had none.

**Cost.** One more file.

**Test.** `KeyFilesTest.keepsTheAudienceAndIssuerOfTheLastGoodSet…`, and the expected failure `keepsAnAudienceThatNodesTookAndNoCommandSaw`.
