# After `records restore --empty`, a cluster whose nodes started together never started

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** Every write got 503, and `records status` asked for a restore.

**Cause.** The members served their old catalog in the seconds before they carried out the order. The empty registry then took the nodes that had it for a sign of lost records.

**Fix.** A registry that an operator has emptied begins its catalog whatever the nodes have. Its first version is beyond theirs, so they take it.

**Cost.** `--empty` beside nodes that were left running now ends their rooms, where it used to wait.

**Test.** `EnrolmentTest.aRegistryThatAnOperatorHasEmptiedBeginsItsCatalogBesideABrokerWithTheOldOne`.
