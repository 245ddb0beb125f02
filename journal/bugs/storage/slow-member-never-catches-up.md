# A slow member never counted as caught up while the others wrote

**Found by** the torture test on starved cores, where a wiped member was not ready after 90 s.

**How it showed.** In a trial, a wiped member whose syncs took 300 ms kept pace with 80 writes a second, less than 90 entries behind. It was still not ready after 30 s.

**Cause.** A member that starts must reach the last entry that the others report. It asked them again every 250 ms and took each new answer as its goal, so one that lagged by more than that never arrived.

**Fix.** The goal no longer rises. The first one already covers all that the member can have forgotten: it is what a member with a quick disk would have reached. It may still fall, as after a power cut.

**The same mistake in the catalog.** On real processes, with slow syncs and 50 or more writes a second, `records status` then said `caught up` but `/readyz` still failed for good. A catalog that had caught up could be a second behind, but one that had not needed the very newest version. A member's now also counts once it reaches, within that second, a version that was vouched for. One that is always over a second behind is still not ready. Other roles fetch entries straight from whoever announces them, and keep the stricter rule.

**Wrong guess.** That the leader's snapshots or its redialling held the member back. The bursts 10 s apart on starved cores were not seen again, and are not explained.

**Cost.** A member that is ready has all that came before its start, but may be behind on later writes, as any follower may.

**Tests.** `LostDiskTest.aMemberWithASlowDiskCatchesUp…` and `SlowMemberTest`.
