# After a restore, voice servers whose bridges were newer than the backup stayed deaf

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** `add-node` succeeded, but the servers stayed at the restored version until they were restarted.

**Cause.** They dropped their links to bridges that the restored catalog lacked, and had no other source from which to hear of them again.

**Fix.** While no source that its catalog names is heard, a role also dials those that only the cluster file has.

**Cost.** Such a role may dial a node that has been removed and is still in its file.

**Test.** `MeshTest.followsTheClusterFilesBridgeWhenARestoredCatalogNamesOnlyOneThatIsGone`.
