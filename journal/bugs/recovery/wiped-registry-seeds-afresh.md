# A registry that had lost every disk began a new catalog beside running nodes

**Found by** a reading of the code.

**How it showed.** It acknowledged writes at versions that the running nodes had long passed, and so never took. `records status` passed.

**Cause.** The leader seeded whenever its catalog was empty. A first fix stopped it while a node claimed a catalog, which took silence for "none".

**Fix.** `Lineage` also wants most brokers, and a directory's member in most cells, to have said that they have none. An operator's `restore --empty` needs no such word. `/readyz` and `records status` say what the leader waits for.

A node that had restarted still said that it had none, so after a power cut the rooms were lost without a word. Brokers and directories now keep their catalog's version on disk (`CatalogMemory`).
The same stops a registry whose disks were all put back from images.

**Rejected.** Waiting for every node would let one bad cell keep a new cluster from starting. A timer only moves the race.
A permit from `init` cannot be used up: it reaches the host with the keys, and so does a replacement's copy, from a folder that never hears of the founding.

**Cost.** A new cluster takes no write until most of it runs. A broker or a directory syncs 48 bytes once a second while the catalog changes, on a thread of its own; not measured.

**Left.** If most brokers and most cells have lost their disks too, and the rest are out of reach, every byte that the registry has or hears is that of a new cluster with a cell down. `EnrolmentTest.beginsNoCatalogBesideAMinorityThatKeptRunningAndIsCutOff` is expected to fail.

**Tests.** `EnrolmentTest.aRegistryThatHasLostEverything…`, `RestoreTest.aRegistryThatHasLostItsDiskBeginsNoCatalogThoughEveryNodeHasRestarted`, `RecordsCommandTest.statusFailsWhileTheRegistryCannotBeginItsCatalog`.
