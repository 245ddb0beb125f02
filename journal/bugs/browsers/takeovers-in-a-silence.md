# Twelve takeovers in one silence can leave a stock player deaf

**Found by** a model-run test in Chromium, which restarted each of a player's two servers six times while nobody spoke.

**How it showed.** When talk resumed the player took no packet, while it was connected and listed.

**Cause.** Each takeover moves the index on by 2,048, whether or not a packet was sent since the last, and retired blocks are skipped too. Past 32,767 SRTP guesses the wrong rollover count.
By the arithmetic it takes at least 11 takeovers, and it depends on where the index stood.

**Still open.** No fix was tried. The steps keep two servers from using one nonce twice, and a server that has restarted cannot know what it sent.

**Test.** `WhepReturnTest.canFollowTwelveTakeovers…` is expected to fail.
