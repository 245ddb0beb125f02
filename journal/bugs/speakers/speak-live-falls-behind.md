# `speak --live` sent a backlog as fresh

**Found by.** A model-run test that stopped the command for half a second, and a reading of the code.

**How it showed.** Every stall put the room that much further behind, for good. So did a source whose clock was fast.

**Cause.** Input that was late was dated anew as captured now, and then paced by its timestamps.

**Fix.** With `--live` the source sets the pace. `LiveClock` dates each packet by the least delay seen, and believes a delay only after two windows of 100 ms in real time. What is too old is skipped, and the total is printed. A delay that stays while the source keeps to real time cannot be told from a pause, and is taken for one.

**Cost.** The first 200 ms are skipped. A source that gathers a second of packets now loses most of them, where it used to be a second late.

**Test.** `PacingTest`.
