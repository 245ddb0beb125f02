# A registry that had lost every disk began a new catalog beside running nodes

**Found by** a reading of the code.

**How it showed.** It acknowledged writes at versions that the running nodes had long passed, and so never took. `records status` passed.

**Cause.** The leader seeded whenever its catalog was empty. A first fix stopped it while a node claimed a catalog, which took silence for "none".

**Fix.** `Lineage` also wants most brokers, and a directory's member in most cells, to have said that they have none. An operator's `restore --empty` needs no such word. `/readyz` and `records status` say what the leader waits for.

**Rejected.** Waiting for every node would let one bad cell keep a new cluster from starting. A mark beside the member's keys goes with a host that is replaced. A timer only moves the race.

**Cost.** A new cluster takes no write until most of it runs.

**Left.** If most brokers and most cells have restarted too, and the rest are out of reach, the registry sees just what a new one sees. `EnrolmentTest.beginsNoCatalogBesideAMinorityThatKeptRunningAndIsCutOff` is expected to fail.

**Tests.** `EnrolmentTest.aRegistryThatHasLostEverything…`, `RecordsCommandTest.statusFailsWhileTheRegistryCannotBeginItsCatalog`.
