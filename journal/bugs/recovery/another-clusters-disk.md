# A member that started on another cluster's disk stopped the registry, and overwrote a healthy log

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A host from staging took a lost one's place, with its `data/` folder. It was elected, every call got 503, and a healthy member that restarted took staging's log for its own.

**Cause.** A folder named only its group, which is `registry` everywhere, so the terms of unrelated histories were compared.

**Fix.** A member stamps its folder with its cluster's public key, and its node stops on a stamp that is not its own. Nothing is moved.
At first a restore still left its order in such a folder, which the operator then moved away with it. `restore` and `recover` now refuse it too.

**Rejected.** Setting the folder aside and refilling it. With the wrong keys on every host, that would empty the whole group.

**Cost.** One more file. A disk from before the last but one change of the cluster key needs its stamp deleted. A folder that only older builds have opened has none, and is taken.

**Tests.** `LostDiskTest.aMemberStopsOnTheDiskOfAnotherCluster`, `RecordsCommandTest.leavesNoOrderInAFolderThatTheNodeWouldRefuse`.
