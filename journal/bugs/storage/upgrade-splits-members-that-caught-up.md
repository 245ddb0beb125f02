# The upgrade split a registry that was never restored

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** Under 0.4.0, with 80,000 answers that had long names, two members each caught up by snapshot, restarted, and caught up again. Their rooms and events were equal. After the upgrade all three members differed, and every call got 503.

**Cause.** [`StaleAnswers`](members-differ-after-a-restore.md) took the first stored answer for the cluster's first if no key was spent, and dropped everything before its last copy. But a restarted member counted its stale answers against the limit and evicted some, and the next snapshot from the leader emptied its spent keys. One member had saved answers 20,665 to 70,001, then 0 to 75,401, then 0 to 80,601, and so lost the true answers 0 to 20,664. Another lost 0 to 25,664. The same could happen to a backup's answers, if the writes that a restore lost had pushed some of them out.

**Fix.** A copy of the first stored answer starts the list over only while all the answers before it fit in a member, by the limits that evict. A member that evicted was over those limits then, and everything that it held at that moment is stored ahead of the true answer which could be mistaken. So this rule never drops a true answer, whatever the member's history. Past the limits, only earlier copies and lost writes are dropped.

| Other option | Why not |
|---|---|
| Leave the answers out of the comparison | The members would still lack true answers, and would apply a retry again |
| Start over only in a registry that was restored | One that was restored can have the same history |
| Never start over | A small registry would keep lost answers that name no version, on some members only |

**Cost.** Loading a snapshot with no spent keys holds one more set of up to 200,000 ids. A member that was over the limits without having evicted now keeps the first kind of stale answer below, which it used to drop.

**Still open.** Two kinds of stale answer cannot be told from true ones in a member whose saved answers are over the limits. Both are shown only on a model of 0.4.0. The comparison finds such a member, and `records status` says what to do.

- A restore's last lost answers, if they name no lost version, as refusals do not.
- With answers so long that their bytes set the limit, a short one from before an absence which outlasted all that are kept. It fits in the bytes left over, and goes at the next eviction.

**Test.** `StaleAnswersTest`, which puts a model of 0.4.0's queue through seeded restarts and catch-ups. Its two tests `aFullMemberKeepsNo…` show what is open. The members' own folders also opened and agreed on real processes, where the build before refused every call.
