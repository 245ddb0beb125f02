# Joined servers never learned of a new certificate authority

**Found by.** A model-run test of the operator's runbooks, on real processes.

**How it showed.** After the authority was replaced, joined servers could not renew, and the next change of the cluster key cut them off.

**Cause.** A server trusted only the authority in the token that it started with.

**Fix.** Each grant carries `ca.pem`. The old authorities are dropped only once the new file covers a member that is at work, so a wrong file strands nobody.

That alone leaves a race: a server that does not renew between the new `ca.pem` and the new certificates can never fetch the file. So a server whose handshake fails asks the member for its `ca.pem` over an unchecked connection. It sends only a nonce, and takes the answer only if an identity of its own registry has signed both.

**Cost.** One more route, which needs no token. Grants are larger by the file.

**Test.** `RunbooksTest.aJoinedServerFollowsANewAuthority…`, in which the server misses the overlap, and `EnrolmentClientTest.takesANewAuthorityOnly…`.
