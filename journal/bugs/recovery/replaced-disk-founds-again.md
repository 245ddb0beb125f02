# A grown group's first member founded a second when its disk was replaced as it ran

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** It led a group of itself, and its `/readyz` passed. No write was lost.

**Cause.** It kept the cluster file of its process's start, which listed it alone.

**Fix.** Each start of the log takes the file as it is then, and a process that has applied any entry founds nothing.

**Cost.** None.

**Test.** `LostDiskTest.theFirstMemberOfAGrownGroupFoundsNoSecondWhenItsDiskIsReplacedAsItRuns`.
