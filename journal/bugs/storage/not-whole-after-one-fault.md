# A file is often called not whole after one fault (open)

**Found by** a model-written checker of a whole show, in one run of 21 faults on three hosts.

**How it showed.** It counted 61 stretches that files listed as gaps, 18 of them while the registry was down too. Of those that were read, most lasted 20 ms to 1 s and named no missing frame. They lay at a recording's start or stop, or beside the loss of a bridge or a broker. After both bridges had been paused, a packet also lay 402 ms from its place.

**Cause.** Not traced. It is probably [the new proof](../../decisions/proof-of-a-whole-recording.md), which doubts any time in which a lane is missing and the other cannot vouch for the holder.

**Fix.** None has been tried.

**Test.** None.
