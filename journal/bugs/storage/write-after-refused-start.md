# A node that had refused to start still wrote to its folder

**Found by** a model-run loop of the server's tests on starved cores. `RunningNodeTest.refusesKeysThatWereIssuedForOtherRoles` failed now and then, unable to delete its folder.

**Cause.** `Credentials` queued the write of its key history, and only then read the node's keys. When those were refused, nothing waited for the write or ended its thread.

**Fix.** It reads the keys first.

**Cost.** None.

**Test.** `RunningNodeTest.writesNothingOnceItsKeysAreRefused`.
