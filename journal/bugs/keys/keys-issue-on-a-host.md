# `keys issue` on a host overwrote its nodes' identities

**Found by** a model-run test of the operator's tools.

**How it showed.** On a host's folder it exited 0 and made a new cluster's secrets. At its next restart, each node of the host never reached its cluster.

**Cause.** An existing cluster was told by `relay.url`, which hosts are not sent.

**Fix.** Any node's identity counts too.

**Cost.** None.

**Test.** `KeyFilesTest.foundsNoNewClusterOverAHostsFiles`.
