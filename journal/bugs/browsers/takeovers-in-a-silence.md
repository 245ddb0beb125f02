# Twelve takeovers in one silence can leave a stock player deaf

**Found by** a model-run test in Chromium, which restarted each of a player's two servers six times while nobody spoke.

**How it showed.** When talk resumed the player took no packet, while it was connected and listed.

**Cause.** Each takeover moves the index on by 2,048, whether or not a packet was sent since the last, and retired blocks are skipped too. Past 32,767 SRTP guesses the wrong rollover count.
That was first thought to take 11 takeovers. But in a run that began at index 5,541, each takeover after the first moved it by 15,360, so fewer can be enough.

**Fix.** The steps must stay, since they keep two servers from using one nonce twice. So the player is shown each of them.
Each takeover begins with an RTP packet of nothing but padding. The first fix sent one such packet for each leap, and a player that missed two in a row could not follow the third.
So a cohort whose index has ever leapt now gets one every 500 ms of silence. Stopping once a player's report shows it would save two packets a second, where speech takes fifty, and need state for each player.
A player must now get nothing at all through three takeovers to lose count, and its session ends after 8 s of that.

An Opus packet of silence would do as well, but players would take it for a frame that nobody spoke. It was not built. Only Chromium has been tried with the padding.

**Test.** `WhepReturnTest.canFollowTwelveTakeoversInOneSilence`, in which the player could open no packet afterwards, with and without losses. It failed with the first fix too when the player missed all packets around each takeover. In one run with the fix, Chromium took all twelve packets of padding, and then played the speech.
