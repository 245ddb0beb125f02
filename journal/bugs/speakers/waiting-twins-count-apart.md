# RTP twins that had waited for the floor played packets twice

**Found by.** A model-run test of clients on real processes.

**How it showed.** An encoder sent to two nodes while it waited. Its sequence wrapped, and one node restarted. The other was paused as the encoder went on air, and listeners then got 9 to 18 packets twice.

**Cause.** Each node counted wraps for itself, and twins align only on an aired frame that is ahead. The node with the higher counts took itself for the one on air.

**Fix.** A stream that cannot be aired keeps no counts. Its first packet on air is counted as a new twin's is: from the aired frame if there is one, and else from its own sequence.

A later test found the same with no fault: a twinned backup took over from a main at one of its two nodes, and one packet in ten takeovers was played twice. That node counted on from the main, and the other a wrap higher. Both now count a wrap higher.

**Cost.** None known.

**Test.** `PausedIngestTest.twinsThatHaveWaitedForTheFloorPlayNothingTwice` and `RtpStreamTest.aBackupIsCountedAlike…`.
