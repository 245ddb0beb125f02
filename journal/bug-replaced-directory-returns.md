# A directory that had been replaced, and still ran, took joins and answered for its cell

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** After a restore on a new host, the old member's return left 12 of 60 acknowledged joins in no record. A removed cell's directory gave half of the counts of a new cell of that name.

**Cause.** Voice servers followed whichever member last said that it led, and the registry took the first reply with the cell's name on its certificate.

**Fix.** `Histories`: a member says in its pings where its history began. Nobody takes a directory's word once a member of that cell has claimed a later one, even while that member is down. The registry also passes over those that its catalog lacks.

**Cost.** Two numbers in each ping, and two look-ups for each message from a directory; not measured.

**Left.** The claims are kept in memory. A voice server that starts while every new member is out of reach follows the old one, until `cluster remove-node` has taken that out of the catalog. It sees just what it would if there had been no restore.

**Tests.** `DirectoryHistoryTest.aReplacedDirectoryIsHeardByNobodyEvenOnceItsSuccessorIsDown`, `aRemovedDirectoryThatStillRunsDoesNotAnswerForACellOfItsName`.
