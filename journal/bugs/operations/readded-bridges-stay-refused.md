# Bridges that were added again stayed refused

**Found by.** A model-run test of the operator's runbooks, on real processes.

**How it showed.** A removed cell was added again with its bridges last. All of it was shown as up, and nobody could hear there, even after a restart.

**Cause.** Its voice servers had taken the denial of every bridge, and they learn of the catalog only from bridges.

**Fix.** The directory tells its cell's voice servers which bridges have been added again, and the registry tells the recorders. That word lifts only a denial in force, of a bridge in the cluster file. Never denying the last bridge was rejected: it fails if only the other one is added again, and it would not free servers that are already stuck.

**Cost.** One small datagram with each ping, for each bridge that was ever added again.

**Test.** `RemovedNodeTest.voiceServersThatHaveShutOutAllTheirBridges…`.
