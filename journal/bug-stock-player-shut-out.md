# A stock WHEP player went silent after its standby had adopted it

**Found by.** A model-run test in Chromium, which lost what a voice server sent to the other nodes for 4 s, or paused it for about 2.1 s.

**How it showed.** The player accepted no packet for 4.5 to 10 s, while it was connected and listed.

**Cause.** The owner heard the standby's report and overtook its indexes, so the player's replay window shut the standby out. The owner's mark was lost or late, so the standby adopted the player all the same, and the owner stopped.

**Fix.** A standby reports a takeover only once it has heard the owner again. And one that has adopted a cohort overtakes a later mark of the former owner.

**Rejected, and not built.** Overtaking at every adoption: it would add a jump of up to 28,000 to each real failover.

**Left.** An owner that is heard again during the takeover, and whose every mark from then until the adoption is lost, still shuts the standby out until its next block.

**Cost.** A false alarm is undone a round trip later.

**Test.** `WhepReturnTest.isNotShutOut…`.
