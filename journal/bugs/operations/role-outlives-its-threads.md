# A role threw as its node stopped

**Found by** CI, whose watch on every process's log failed a run in which all tests had passed.

**How it showed.** A busy recorder of the recording benchmark got SIGTERM, and logged "hit a bug and carries on" with a `RejectedExecutionException`. It had shipped its frames by then, so nothing was lost. It showed in one of four full runs.

**Cause.** A node closed its parts in the reverse order of their making. A role's thread is made before the threads that it hands work to, so it was stopped after them.
The same mistake had been mended twice, for the mixers and for the edge's server, each time by listing the role's thread once more. The recorder's threads, the API's server, the webhooks' sender and the Raft members had been missed.

**Fix.** One rule in `RunningNode.close`: every role's thread stops first, and then all else. The two special cases are gone.

**Rejected.** Having each pool discard late work. That hides the order, and must be remembered for every new pool.

**Cost.** None in service. An API call that arrives in the last milliseconds of a stop gets a closed connection where it might have had an answer, and the client asks another member as before.

**Test.** `LastTurnTest` holds a role in a turn while its node is closed. Without the fix the recorder throws the same exception, and the registry finds its server gone.
