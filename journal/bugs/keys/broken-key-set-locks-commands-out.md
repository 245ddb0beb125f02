# A broken key set locked the commands out

**Found by.** It was a known issue.

**How it showed.** The cluster's own key had an `aud`, and `jwks.json` was then broken. Nodes kept the set before, and refused every command's token.

**Cause.** The commands took the audience and the issuer from the file alone.

**Fix.** They keep the last good set that they saw in `secrets/last-good-jwks.json`, and go by that while the file is unusable. That missed a file which is given an audience and then broken with no command between, since only the nodes ever saw that set. So the commands now first ask the registry's members for the set in use, which is public, and the copy serves while none answers. Exempting the commands' tokens from the audience was rejected, since two clusters that share a key would then take each other's. Taking the audience from the broken listing was rejected, since it locks out a cluster whose last good listing had none.

**Cost.** One more file, and one more call that needs no token. With a broken file, a command waits up to 3 s for each silent member.

**Test.** `KeyFilesTest.keepsTheAudienceAndIssuerOfTheLastGoodSet…`, and `PublicFilesTest.commandsKeepAnAudience…`.
