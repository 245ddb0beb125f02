# A listener kept a lost standby, and hung up on its successor

**Found by** CI, in the simulation: seed 3 of `drill random --failover`, after unrelated changes had shifted its random draws.

**How it showed.** A phone on a lossy link lost its standby, and 1.3 s later its server's machine. It heard nothing for 2,565 ms.

**Cause.** The server named a new standby, whose hellos were lost for half a second. The listener then dialled its spare, and made room by hanging up on that new standby, twice, each time just before the welcome came. It kept the old one, which was gone.
The spare was on the server's machine. A search found the new standby again, and the spare pushed it out a third time.

**Fix.** When the spare is to push out a standby's successor, the old standby is pinged. If it has already left a ping unanswered, it goes instead.

**What failed.** The second half alone gave 1,441 ms: nothing had pinged the old standby in time. Pinging it whenever a successor is named was not tried, since a paused server would wake to a ping from each of its wards.

**Cost.** One ping, only when a new standby is slow to answer. Released clients keep the bug.

**Test.** `SpareTest.aSpareDoesNotKeepALostStandbyInPlaceOfItsSlowSuccessor`. The fix shifts seed 3's draws again, so that seed was also run with only this one phone mended: the worst gap was then 381 ms.

**On real processes.** A listener with a round trip of 120 ms had four servers, and a link that lost its hellos as the test's does. Its standby was killed, and 2.5 s later its server.
In four turns, 0.4.0 gave gaps of 1,694 to 3,385 ms, and the fixed build 79 to 212 ms.
