# The final on real machines, with fewer trunks

## Questions

1. With a third of the trunks, and clients off the kernel's cores, one cell had gaps under 260 ms on all hosts but a starved one. Does `final.toml` get a verdict at full size, and pass?
2. Do the push's rows hold, now that a rush keeps off slow servers?

## There is no answer

**Neither show ran.** Two of the 255 machines could not be given the build, and had no links to some of the others. The host list now takes all the cores that a cluster may have, so there was no spare, and `drill meet` waited its 170 s and gave up.
The commands that waited and ended the cluster had been sent together, so nobody saw the two in time to replace them. That cost 260 core-hours, and what was left was too little for another final.

So the latest final at full size is still [the one before](the-final-after-the-fixes-for-stalls.md), and the rig's changes have only been [measured on one cell](one-cell-with-messages.md).

For the next try: keep two machines spare, and look at what the copying says before anything waits.
