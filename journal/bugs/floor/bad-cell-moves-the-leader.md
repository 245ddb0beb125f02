# A bad cell kept moving the registry's lead

**Found by** a model-run drill of a flooding cell, on real processes.

**How it showed.** The leader handed over 3 and 6 times in two runs, and never without the flood. In one run a hand-off in a healthy cell left 1.7 s of silence.

**Cause.** `Stewardship` hands over to a member that reaches one more cell, and remembered nothing of why earlier leaders left. A cell that is always silent to the leader therefore moved every one.
The simulation shows that. That the flood works this way is an inference.

**Fix.** A member that has left the lead for one cell's sake says so in its reports for ten minutes (`Favours`). That cell alone then moves no leader that reaches at least half of the cells.

**Cost.** A second, real cut from that cell within that time leaves it silent at the leader, as a dead cell would be. A bad cell can still move the lead once in ten minutes.

**Tests.** `CutOffLeaderTest.oneCellThatShunsWhoeverLeadsDoesNotKeepMovingTheRegistrysLead`, and `aLeaderThatWasChosenForOneCellStillYieldsWhenItLosesThemAll` for the other side.
