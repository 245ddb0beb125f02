# One lost host can still silence a hand-off for 520 ms (open)

**Found by** a model-run test of [the holdover by lease](../../decisions/holdover-by-lease.md).

**How it showed.** On three hosts, the one with the registry's leader, a broker and that lane's bridge was frozen about 15 ms after a grant. In 2 tries of 14, nobody heard anything from 362 to 882 ms after the call. The others had at most 120 ms.

**Cause.** Not traced. The broker that is left probably has the wait and stops holding over, but lacks the other lane's word, and a member's answer then adds a whole quiet period.

**Fix.** None has been tried.

**Test.** None. `HoldoverTest` kills only the leader and the broker.
