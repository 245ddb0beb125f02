# A cluster took another's file for its own

**Found by** a model-run test of recording on real processes.

**How it showed.** Two new clusters with one bucket recorded rooms of one name from the same second. The second announced the first's file, and deleted its own pieces.

**Cause.** A file's name had the room, the second and a catalog version, which are all alike in clusters that get the same calls. Any index of that name passed for earlier work.

**Fix.** A cluster with recorders draws a random salt once, through its log. Each new recording carries it, and it is in the names of pieces, markers and files. An index that is found must also have the recording's id and start. The start's milliseconds alone would not do, since mirrored calls can arrive in one millisecond.

**Cost.** Names are nine characters longer. The log has a new tag, and the snapshot a new table.

**Test.** `PiecesTest.clustersThatStartLikeRecordingsInOneMillisecondKeepThemApart`, `KeptAudioTest.clustersThatAreSentTheSameCallsShareNoNameInTheStore`.
