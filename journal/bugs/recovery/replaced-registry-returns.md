# A registry that had been restored on other hosts came back, and acknowledged writes

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** The old members answered 201 for a room that never existed, and 200 for a removal that never took effect.

**Cause.** Brokers and cells dialled them and claimed far higher versions, but a leader stood down for that only at version 0.

**Fix.** `Lineage`: a leader logs nothing while a broker or another member claims a version that it lacks. That also stops a registry whose records were put back beside running nodes. A cell's word is not taken, since one cell could then stop all writes.

Nobody dials it once its members are removed from the cluster, or in its first moments. So a leader also takes a write only if, in the last second, some broker or directory has said that it never had a later catalog.
Reads and `add-node` need no such word: a member that the catalog lacks is dialled by nobody until it has added itself. A first try held that up too, and such a leader never came back.

**Cost.** A leader holds its commands for the moment in which a follower has applied an entry first. With every broker and every directory down or out of reach, writes get 503.

**Left.** If a broker or a directory comes back with it, on its old disk and cluster file, and reaches no newer node, the two see just what is left of a cluster after a power cut. Only the word of most cells could tell them apart,
and to wait for that would let one dead cell of two stop every write. `norDoesOneThatComesBackWithABrokerOfItsOwn` is expected to fail.

**Tests.** `EnrolmentTest.aRegistryThatWasReplacedOnOtherHostsTakesNoWriteOnceItIsDialled`, `aRegistryThatWasReplacedAndRemovedTakesNoWrite`.

**A bug that the need for a follower caused.** A registry that was cut from every node answered the repeat of a committed write with `unavailable`, where it had said `barrier_pending`. A repeat applies nothing, so it now needs no follower (`EndingTest.staysPending…`).
A new write is still refused there. So `EndingTest.doesNotSayThatARoomIsOpen…` expects that first, and `barrier_pending` once one directory is back.
