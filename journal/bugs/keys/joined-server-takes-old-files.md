# A joined server went back to old token keys

**Found by.** A model-run test of the operator's runbooks, on real processes.

**How it showed.** A member's host missed a change of the token key. A joined server that turned to it took its `jwks.json`, and ended every newcomer with `BAD_TOKEN`.

**Cause.** The server wrote whatever its member had, with today's date, and stayed with that member.

**Fix.** Files come with their dates, and one rule in `LatestFile` holds for `jwks.json`, `cluster.toml` and `ca.pem`: take a later copy, or follow the last member to give up the text in use. Dates alone would ignore an operator who puts a saved file back. At first any one member was followed back, and a second model-run test showed that a host from an old disk image then set servers back for 5 s. A server asks every member before it starts, and then renews at each in turn, or one stale member would keep it from ever seeing a new key.

**Cost.** One more call to each member at a start, and a connection to each.

**Test.** `RunbooksTest.aJoinedServerKeepsTheNewTokenKeyBesideAMemberThatMissedIt` and `LatestFileTest`.
