# A stock WHEP player went silent after its standby had adopted it

**Found by.** A model-run test in Chromium, which lost what a voice server sent to the other nodes for 4 s, or paused it for about 2.1 s.

**How it showed.** The player accepted no packet for 4.5 to 10 s, while it was connected and listed.

**Cause.** The owner heard the standby's report and overtook its indexes, so the player's replay window shut the standby out. The owner's mark was lost or late, so the standby adopted the player all the same, and the owner stopped.

**Fix.** A standby reports a takeover only once it has heard the owner again. And one that has adopted a cohort overtakes a later mark of the former owner.

That left an owner which was heard for a moment, overtook the standby, and was then unheard or dead: 4 to 20 s of silence. But the standby knows which index it reported, and so which block the owner
would go to. It now moves past that block once the owner has been unheard for 300 ms after a report, or when it adopts the cohort.

A later test in Chromium found two more causes, with 9 s of silence:

- A standby kept the link on which it had first heard the owner. The mesh forgets that link after 8 s of silence, so after a long cut nothing that the standby said arrived, and a drain of the owner could hang up on the player. It now takes the link on which the owner was last heard.
- An owner that had once adopted the cohort took its own successor's marks for a former owner's, and overtook them. It now does so only until the other server has enlisted as its standby.

**Rejected, and not built.** Overtaking at every adoption: it would add a jump of up to 28,000 to each real failover. Now only a takeover in which the owner came and went has that jump.

**Cost.** A false alarm is undone a round trip later.

**Test.** `WhepReturnTest.isNotShutOut…`, `.norByOne…` and `.aStandbyThatWasCutOffForLong…`.
