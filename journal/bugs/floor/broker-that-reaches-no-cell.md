# A broker that answered the registry but reached no cell was never replaced

**Found by** a reading of the code.

**How it showed.** In the simulation its rooms ran on one lane for good, with a spare idle, and fell silent when the other broker died.

**Cause.** The leader judged brokers only by its own probes.

**Fix.** A broker that no reporting bridge has reached for 2 s is deposed, if there is a successor that one reaches. No slot goes to such a broker.

**Cost.** None known. A broker that misses only some cells is still not replaced.

**Test.** `NeededLaneTest.replacesABrokerThatAnswersTheRegistryAndReachesNoCell`.
