# A bad cell keeps moving the registry's lead

**Found by** a model-run drill of a flooding cell, on real processes.

**How it showed.** The leader handed over 3 and 6 times in two runs, and never without the flood. In one run a hand-off in a healthy cell left 1.7 s of silence.

**Cause.** `Stewardship` hands over to a member that reaches one more cell, and remembers nothing of why earlier leaders left. A cell that is always silent to the leader therefore moves every one.
The simulation shows that. That the flood works this way is an inference.

**Still open,** and no fix was tried. A member could remember the peer for which it was given the lead, and not hand over for that peer again. It would then stay through a second, real cut from that cell.

**Test.** `CutOffLeaderTest.oneCellThatShunsWhoeverLeadsDoesNotKeepMovingTheRegistrysLead` is expected to fail.
