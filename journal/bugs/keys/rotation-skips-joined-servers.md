# A new cluster key cut off every joined server

**Found by.** A model-run test of the operator's runbooks, on real processes.

**How it showed.** With a folder for each host, all three steps of `rotate-cluster` succeeded. The joined servers stayed on the first key and were cut off, the old join token still worked, and a new one did not.

**Cause.** The first step makes `cluster.history`, and the hosts' lists of files were not written again, so no member got it. The steps did not notice, since they slept 10 s for joined servers and checked none.

**Fix.** Each change of keys writes the lists. A member whose enrolment keys are older than its own identity enrols nobody. A voice server reports its key serial with its vitals, and `use` and `retire` wait until every listed joined server has the step before. Reading those servers' metrics was rejected, since the operator's machine may not reach them.

**Cost.** Once a join token has been minted, those two steps need the registry and the directories, or `--force`. One more byte in a heartbeat.

**Test.** `RunbooksTest.aJoinedServerFollowsANewAuthority…` and `aStepIsRefusedWhileAJoinedServerLacksTheOneBefore`.
