# A neighbour without a feed kept browsers out of a healthy server

**Found by** a model-run test in Chromium, which cut one of a cell's two voice servers from the bridges.

**How it showed.** Newcomers at the other server got a 201, dropped the connection at once, and repeated that for as long as the cut lasted.

**Cause.** After 5 s the bridges stop calling the cut server absent, and it is named as a standby again, for want of a better. A player whose standby does not serve was asked to move from its first status on, though a new join got the same one.

**Fix.** A player is not asked to move while its standby is one that a newcomer would be given too. It is asked once there is a better. In the same test all eight listeners now hear.

**Rejected, and not built.** Naming no standby: a stock player would then never get one, even if the neighbour had only just started.

**Cost.** None in ordinary running. While the cut lasts each newcomer has a cohort of its own, as a stock player did before; not measured.

**Test.** `WhepFailoverTest.aPlayerWhoseStandbyHasNoFeed…`.
