# A registry that had been restored on other hosts came back, and acknowledged writes

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** The old members answered 201 for a room that never existed, and 200 for a removal that never took effect.

**Cause.** Brokers and cells dialled them and claimed far higher versions, but a leader stood down for that only at version 0.

**Fix.** `Lineage`: a leader logs nothing while a broker or another member claims a version that it lacks. That also stops a registry whose records were put back beside running nodes. A cell's word is not taken, since one cell could then stop all writes.

**Cost.** A leader holds its commands for the moment in which a follower has applied an entry first.

**Left.** Nobody dials it once its members are removed from the cluster, or in its first moments. It then sees what a registry sees that is first back from a power cut, and to refuse would stop every registry whose brokers are down.
`aRegistryThatWasReplacedAndRemovedTakesNoWrite` is expected to fail.

**Test.** `EnrolmentTest.aRegistryThatWasReplacedOnOtherHostsTakesNoWriteOnceItIsDialled`.
