# A file was often called not whole after one fault

**Found by** a model-written checker of a whole show, in one run of 21 faults on three hosts. A later run showed that a broker's drain beside a hand-off is enough.

**How it showed.** It counted 61 stretches that files listed as gaps. Most lasted 20 ms to 1 s and named no missing frame. They lay at a recording's start or stop, or beside the loss of a bridge or a broker. `drill fuzz --recordings`, which was written for this, failed 28 of its first 60 seeds.

**Cause.** A recorder could only guess what a lane had carried, from when that lane seemed alive. So it took 0.5 s off the start of each watch and 1 s off its end, and it trusted no single lane at a change of the floor within 2 s of losing the other.

**Fix.** Brokers [give accounts](../../decisions/proof-of-a-whole-recording.md) of what they have aired, by both lanes.

**Cost.** Each broker sends about 30 bytes twice a second for each recorded room. If a broker is lost just as a turn is revoked or a room ends, the file may have up to a second more of that speaker than most listeners heard.

**What is left.** A broker that is dead cannot be told from one that is cut off with some listeners. So if the other broker does not hear the holder, the time until the slot moves is still unwatched, unless the recorders are fed by all of that lane's bridges.

**Test.** `WholeAfterOneFaultTest`, whose `alsoAmongThreeCells…` is an expected failure, and `RandomSchedulesTest.aRecordingIsWhatWasHeardThroughOneFault`.
