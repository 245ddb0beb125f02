# A standby that took a stock player back did not shut its server out

**Found by** a browser test that failed once on a starved machine, with a step of exactly 1,024 in the RTP sequence.

**How it showed.** On real processes, the player's server was paused for 110 ms thirty times, while 60 to 70% of what it sent its neighbours was lost. Chromium got 15 to 40 frames twice in each of five runs. The sequence stepped forth by about 1,024, and sometimes back.

**Cause.** A standby hands its players back, and takes them again if it has no answer in 60 ms. The server may have gone on meanwhile, from the start of its next block of indexes. The standby went to the start of the block after that, which is exactly one replay window ahead. So whatever the server sent after its first packet was still inside the window.

**Fix.** The standby goes to the middle of that block. The same five runs then had 0 to 6 frames twice, and no step near 1,024. Three more runs, on starved cores, had 0, 13 and 27. Those repeats are not traced one by one: the servers packed three frames in a packet, and [a packet that is on its way in a takeover](../../../README.md#known-issues) can still come twice.

**Rejected.** A whole lead of 2,048 would go to the standby's next block, 28 blocks from its last packet. A receiver follows 32, which leaves little for a packet that is lost.

**Cost.** After such a takeover the sequence next jumps in 512 packets, where it did in 1,024.

**Test.** `WhepHandBackTest`, whose three cases fail without the fix, and `NumberingTest.aStandbyShutsOutAnOwner…`.
