# A recorder went on dropping a source whose rival had died

**Found by** a model-run review, while the same fault was mended in voice servers.

**How it showed.** Two sources of one speaker each reached one broker. After the later had stopped, the file had nothing more of the earlier.

**Cause.** A tape drops the frames of a source that another has replaced, for good.

**Fix.** It tells the brokers of its mark as a voice server does, and they number the live source above it. The time until then is unwatched.

**Cost.** None.

**Test.** `WholeNeedsProofTest.aSecondSourceThatReachedOneBrokerAndDiedKeepsTheFirstOutOnlyBriefly`.
