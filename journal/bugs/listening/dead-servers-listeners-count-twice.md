# A dead server's listeners count twice for 4 s (open)

**Found by** using the manual on a cluster of real processes.

**How it showed.** A room had four listeners, three of them in Chromium on one server, which was killed. `onListenerCount` said 7 for 2 s with those on WebRTC, and for 4 s with those on WebSocket. The API's count stayed at 4.

**Cause.** `Publisher.seated` sums the subscribers' leases, and a dead server's lasts 4 s. Its listeners have seats elsewhere before then.

**Fix.** None yet. Leaving out a link that is down would make the count dip instead, until they have moved.

**Test.** None.
