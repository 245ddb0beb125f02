# A file was often called not whole after one fault

**Found by** a model-written checker of a whole show, in one run of 21 faults on three hosts. A later run showed that a broker's drain beside a hand-off is enough.

**How it showed.** It counted 61 stretches that files listed as gaps. Most lasted 20 ms to 1 s and named no missing frame. They lay at a recording's start or stop, or beside the loss of a bridge or a broker. `drill fuzz --recordings`, which was written for this, failed 28 of its first 60 seeds.

**Cause.** A recorder could only guess what a lane had carried, from when that lane seemed alive. So it took 0.5 s off the start of each watch and 1 s off its end, and it trusted no single lane at a change of the floor within 2 s of losing the other.

**Fix.** Brokers [give accounts](../../decisions/proof-of-a-whole-recording.md) of what they have aired, by both lanes.

**Cost.** Each broker sends about 30 bytes twice a second for each recorded room. If a broker is lost just as a turn is revoked or a room ends, the file may have up to a second more of that speaker than most listeners heard.

**A broker that dies while the holder is away.** It cannot be told from one that is cut off with some listeners and a holder who has come back. So with three cells or more, the 3 s until its slot moved were unwatched. Its successor now [asks the lane's bridges](../../decisions/proof-of-a-whole-recording.md) what they have passed on. That costs a bridge one table entry for each talking room.

**What is left, and cannot be fixed.** If a bridge is lost with the broker, as when a host of three dies, no witness remains. Take two runs. In one the host dies. In the other it is cut off at that moment, airs the holder to its own listeners for half a second, and then dies. Everybody who is left has received the same datagrams in both, and the second file lacks 25 frames that were heard. So neither file may be called whole. Only a write to another host before each take could tell them apart, and a broker that cannot make it would have to stay silent when the other is dead.

That is why seeds 3 and 23 of `drill fuzz --recordings` fail, and no others of the first 100. In both, the dead host also had the holder's only live source. The judge knows that the host died, and the recorders cannot. It was left as it is.

Two narrower cases remain too. A lost broker's last account ends up to 900 ms before its death, and the bridges vouch only from their last frame on. And its successor comes about 2 s later, when the tapes of a stage that ended at once have stopped.

**Test.** `WholeAfterOneFaultTest`, whose `alsoIfABrokerAndABridgeDie…` is an expected failure, `WholeNeedsProofTest.wordsThatOneCellHeard…`, which plays the second run, and `RandomSchedulesTest.aRecordingIsWhatWasHeardThroughOneFault`.

**Later.** Accounts have given way to reports, and a file is [proved by numbers](../../decisions/proof-of-a-whole-recording.md). What cannot be fixed is the same.
