# Every listener pinged a server that had only paused

**Found by** running the simulated tests under other seeds. `SpreadingTest.aServerThatWakesSoonGetsNoPingsForItsPause` had passed by the luck of its own, and failed under four in ten.

**How it showed.** A server that paused for 250 ms was pinged by all of its listeners in the quarter of a second after it woke, when it has the least time.

**Cause.** If the server's promise ran out a moment before the standby's first datagram came, the listener set a time to ask why. Nothing called that off when the server played again.

**Fix.** `Line` keeps that time apart from its renewal's, and audio clears it.

**Cost.** None known.

**Test.** That test, unchanged. It now passes under 20 seeds of 20.

A neighbour in `NearCapacityTest` was wrong, and was replaced. It required exactly one ping of one listener, and so failed when there was none. It now allows each of a hundred at most one once
the standbys play, and only a few to ping before that.
