# The first recorder back from a partition got every recording

**Found by** a model-run review of the code.

**How it showed.** In the simulation, one of four recorders came back 1.5 s before the rest, and was added to their rooms.

**Cause.** It was the only candidate, and nothing limited its load.

**Fix.** A recorder is added only when it has been up for 3 s, and while it has fewer than 2,000 recordings, which is its share at the cluster's limit.

**Cost.** A recorder that has just started stands in 3 s later.

**Test.** `KeptAudioTest.theFirstRecorderThatIsBackIsNotGivenTheRoomsOfTheRest`. The limit of 2,000 has no test.
