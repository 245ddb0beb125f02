# A registry that had lost every disk began a new catalog beside running nodes

**Found by** a reading of the code.

**How it showed.** It would have acknowledged writes at versions that the running nodes had long passed, and so never took.

**Cause.** The leader seeded whenever its catalog was empty.

**Fix.** It seeds nothing and takes no write while a broker or a directory claims a catalog, and its `/readyz` asks for a restore.

**Cost.** None. A registry that no running node reaches before its first election still seeds.

**Test.** `EnrolmentTest.aRegistryThatHasLostEverythingBeginsNoSecondCatalogBesideARunningBroker`.
