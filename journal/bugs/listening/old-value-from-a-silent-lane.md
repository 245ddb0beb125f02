# A newcomer got a retained value that had been replaced or cleared

**Found by** using the manual on a cluster of real processes.

**How it showed.** Lane B's broker was killed, and a score was replaced and a banner cleared. Seven seconds later a newcomer joined at a server that was new to the room, while bridge A stood still for 300 ms. In 5 of 8 such joins it got the old score, the banner, the new score and one missed message, so the banner stayed. With the broker alive, or with no pause, none did.

**Cause.** A bridge gave its log to a new subscriber however long ago its broker had last spoken.

**Fix.** It gives nothing of a sender after 2.5 s without a manifest. The same trial then had 0 of 8.

**Test.** `MessagePathTest.aBridgeWhoseBrokerIsSilent…`.
