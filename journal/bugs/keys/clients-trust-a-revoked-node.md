# Clients went on trusting a revoked node

**Found by.** A model-run reading of the docs against the promises.

**How it showed.** After `keys revoke`, a client with the newest URL still showed its token to the stolen identity.

**Cause.** The URL had only the cluster key, and the list of revocations went to nodes alone.

**Fix.** The URL names each revoked key by its first 6 bytes, where a URL has its user. 0.2.0's SDK passes over that part, and would have refused anything after the key.
Telling connected clients was not built: only the cluster key could sign such a list, and a thief who is asked first would leave it out.

**Cost.** The URL grows by 8 characters for each revocation.

**Test.** `KeyFilesTest.aClientWithTheNewestUrlRefusesARevokedNode`.
