# A directory that had been replaced, and still ran, took joins and answered for its cell

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** After a restore on a new host, the old member's return left 12 of 60 acknowledged joins in no record. A removed cell's directory gave half of the counts of a new cell of that name.

**Cause.** Voice servers followed whichever member last said that it led, and the registry took the first reply with the cell's name on its certificate.

**Fix.** `Histories`: a member says in its pings where its history began. Nobody takes a directory's word once a member of that cell has claimed a later one, even while that member is down. The registry also passes over those that its catalog lacks.

A voice server that started while the new members were down still followed the old one, so the registry notes the latest history in the cell's entry. It names the member that said so, since that one may lose its disk and begin again.

**Cost.** Two numbers in each ping, and a few look-ups for each message from a directory; not measured. New tags in the log and the catalog, used only after a directory's restore or recovery.
The old directory counts until the new one has been heard, which takes `cluster add-node`. If a restored one begins again with no records, its cell takes no joins until the registry has heard of that.

**Tests.** `DirectoryHistoryTest.aReplacedDirectoryIsHeardByNobodyEvenOnceItsSuccessorIsDown`, `norByAVoiceServerThatStartsWhileItsSuccessorIsDown`, `aRemovedDirectoryThatStillRunsDoesNotAnswerForACellOfItsName`.
