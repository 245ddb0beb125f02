# `keys issue` kept a TLS certificate for a node's old address

**Found by** a reading of the code.

**How it showed.** After an address changed in `cluster.toml`, the node served a certificate that no client would take.

**Cause.** A certificate was issued only if there was none.

**Fix.** One that the cluster's authority signed is renewed when it lacks the address or a name. Another authority's is left alone.

**Cost.** None.

**Test.** `KeyFilesTest.renewsItsOwnCertificateWhenTheAddressChangesAndLeavesAnothersAlone`.
