# A check of the last build heard 20 ms twice (open)

**Found by** a model-written checker of clients' records, on real processes, in four seeds of 150 s on 23b7913e. All four failed, and the host starved most of their faults of CPU.

**How it showed.** In one seed, with the live mixer's host cut from what it receives, a stage's listeners heard 20 ms again, five times in all. That fault was not starved.
Other seeds, which were starved, reported more listeners than a cap, and recordings that lacked more than they admitted or had wrong contents. The rest were slow answers, gaps, lost frames and a late cut.

**Cause.** Not traced, and none was repeated.

**Fix.** None, so there is no cost.

**Test.** None.
