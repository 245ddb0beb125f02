# A restore that was run as root left a member that could not start

**Found by** a model-run test of the operator's tools.

**How it showed.** The member logged `AccessDeniedException` every 2 s, and the others waited for it.

**Cause.** The command wrote as whoever ran it.

**Fix.** What root has written under the member's folder is given to the owner of the node's keys.

**Cost.** None.

**Test.** `RecordsCommandTest.aRestoreByRootLeavesItsFilesToTheOwnerOfTheKeys`, which runs only as root.
