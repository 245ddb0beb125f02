# A broker or bridge that restarted with the registry down left its lane silent

**Found by** a reading of the design. It was a documented limit, and a model-run test showed it on real processes.

**How it showed.** With the registry down, one cell's two brokers were restarted in turn, and the room fell silent. With more cells, restarting
most of a lane's bridges did the same.

**Cause.** Neither role has a disk, and only the registry could tell a new run how far it had to catch up.

**Fix.** A bridge with [seconds](bug-one-host-freezes-one-cell.md) is no lone voter, so its broker needs no first lease from the registry. A
voter that starts may catch up with a broker that has a lease from the others.

That alone is unsafe, as Spin shows with `REPORT_LASTS`. A voter reports a fence, restarts, and catches up from two who lack it. One of
those then reports it too, and the registry counts two where there is one. So reports carry their age, bounded hop by hop as a frame's is, and
count together only within 2 s. A voter takes a broker's word only 3 s after its start, when those reports and the leases of that time are over.

**Still open.** With two cells a lease needs both, and either may be the only one that had a fence, so nobody but the registry can vouch
for it. The same holds for the only cell's bridge, and for its broker if it has no seconds. It would take a disk, and a way to tell an old disk from a current one.

**Witnesses in place of a disk** were worked out on paper, and not built. Each trades this loss of one lane, in a double fault, for something no better.

| A voter that starts catches up with | Safe only if | So instead |
|---|---|---|
| All of its cell's room servers, which carried its reports | It knows of every room server that it ever reported through | One that was added behind a cut could carry a report that the others cannot vouch for: a fenced frame |
| A broker of the other lane that has a lease | Every fence waits for both lanes' voters at once | With one lane's bridges away, the other lane's broker could not be replaced: a silent room |
| For a second, the other lane's bridge | The seconds' reports count only beside that bridge's | Losing both voting bridges would freeze the floor, with the registry up |

**Cost.** A report that takes over 2 s to be read passes no barrier.

**Tests.** `VotersTest.carriesOnWhileEachNodeRestartsInTurnWithTheRegistryDown`, `countsNoReportOfABridgeThatHasSinceCaughtUpFromThoseWhoLackedTheFence`, and for
what is open `carriesOnInTwoCellsWhenABridgeRestartsWithTheRegistryDown`.
