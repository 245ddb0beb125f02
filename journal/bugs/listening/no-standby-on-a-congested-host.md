# A newcomer on a congested host got no standby, and heard nothing

**Found by** a model-run test of the core under faults.

**How it showed.** The uplink of a host with a voice server and a bridge had a queue of 450 ms. Listeners who joined there heard nothing for up to 23 s.

**Cause.** The server believed only the bridge beside it, which missed both other servers. So it took them for gone, and named no standby.

**Fix.** A server that suspects every other, while none of their reports is overdue, names them as standbys all the same. Allowing three missed reports, as elsewhere, failed `NearCapacityTest`: in a cell of two, listeners were sent to dial the dead one.

**Cost.** None.

**Test.** `CongestedHostTest`.
