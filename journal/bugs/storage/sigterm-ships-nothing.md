# A recorder that got SIGTERM shipped nothing

**Found by** a model-run test of recording on real processes.

**How it showed.** Both recorders were replaced in turn, each on an empty disk. The file had 5 to 7 s of 18.

**Cause.** Up to 30 s wait on a recorder's disk, and it exited at once.

**Fix.** It ships its backlog while it records on, then stops its tapes and ships the rest. After 10 s it exits anyway, and logs that its disk is still needed.

**Cost.** A stop takes up to 10 s while the store is down.

**Test.** `KeptAudioTest.recordersThatAreStoppedInTurnAndLoseTheirDisksLeaveAWholeFile`.
