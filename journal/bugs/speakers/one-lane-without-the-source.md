# A server with one lane heard nothing while a backup waited

**Found by** `drill fuzz --sources`, in its first 100 seeds.

**How it showed.** A cut between two hosts took lane A from a voice server, and the main encoder from lane B's broker. That server's listeners heard nothing for 5.3 s.

**Cause.** The backup waited, because the other broker still heard the main.

**Fix.** A server that has one lane, and gets no frames by it, says so. A broker that has lost its live source then airs the backup.
Doing that without a server's word was tried first. `RandomSourcesTest` refused it: one cut link then changed the encoder for nothing.

**Cost.** While a lane is out, ten small messages a second for each room that has just fallen quiet or lost its speaker.

**Test.** `RandomSchedulesTest.aHolderWithTwoSourcesIsHeardOnceThroughAnyFaultOfOneHost`, with seed 83.
