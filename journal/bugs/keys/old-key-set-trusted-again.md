# An older `jwks.json` brought a retired token key back

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** After a copy from a stale folder, the retired key minted admins again, and the present one got 401.

**Cause.** Only a node's identity was checked for its age.

**Fix.** A running node keeps its keys if the file has an earlier date and a key that it has seen retired. A date alone could hold up a retirement from a host whose clock is behind.
At first only voice servers kept those keys on disk, so a restart undid this at the API. Every node now does, on a thread of its own: written in line, a disk that hung kept the retired key in force.

**Cost.** To trust a retired key again, give the file a new date. As with an identity, a node that starts takes the file that it finds.

**Tests.** `RunningNodeTest.anOlderKeySetBringsNoRetiredKeyBack`, `retiresAKeyWhileItsDiskHangs`.
