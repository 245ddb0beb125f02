# Twelve takeovers in one silence can leave a stock player deaf

**Found by** a model-run test in Chromium, which restarted each of a player's two servers six times while nobody spoke.

**How it showed.** When talk resumed the player took no packet, while it was connected and listed.

**Cause.** Each takeover moves the index on by 2,048, whether or not a packet was sent since the last, and retired blocks are skipped too. Past 32,767 SRTP guesses the wrong rollover count.
That was first thought to take 11 takeovers. But in a run that began at index 5,541, each takeover after the first moved it by 15,360, so fewer can be enough.

**Fix.** The steps must stay, since they keep two servers from using one nonce twice. So the player is shown each of them.
If the index has leapt and no audio follows within a second, the server that has the players sends them one RTP packet of nothing but padding.
The packet is not repeated. If one is lost, the next shows both steps, but a player that misses two in a row may be unable to follow the third.

An Opus packet of silence would do as well, but players would take it for a frame that nobody spoke. It was not built. Only Chromium has been tried with the padding.

**Test.** `WhepReturnTest.canFollowTwelveTakeoversInOneSilence`, in which the player could open no packet afterwards. In one run with the fix, Chromium took all twelve packets of padding, and then played the speech.
