# A broker or bridge that restarted with the registry down left its lane silent

**Found by** a reading of the design. It was a documented limit, and a model-run test showed it on real processes.

**How it showed.** With the registry down, one cell's two brokers were restarted in turn, and the room fell silent. With more cells, restarting
most of a lane's bridges did the same.

**Cause.** Neither role has a disk, and only the registry could tell a new run how far it had to catch up.

**Fix.** A bridge with [seconds](one-host-freezes-one-cell.md) is no lone voter, so its broker needs no first lease from the registry. A
voter that starts may catch up with a broker that has a lease from the others.

That alone is unsafe, as Spin shows with `REPORT_LASTS`. A voter reports a fence, restarts, and catches up from two who lack it. One of
those then reports it too, and the registry counts two where there is one. So reports carry their age, bounded hop by hop as a frame's is, and
count together only within 2 s. A voter takes a broker's word only 3 s after its start, when those reports and the leases of that time are over.

With two cells a lease needs both, and either may be the only one that had a fence. The same holds for the only cell's bridge, and for its two seconds together. So there the other lane is the witness.
A lane counts as blocked when all of its voters report, or when both lanes have enough at one time. A voter that starts then finds each fence with any other voter of its lane, or with a leased broker of the other.
A hand-off waits for both lanes anyway. A lane whose slots are vacant is not waited for, and its spares vouch for nobody; without that, losing a host and then one voice server would freeze the floor.
`tools/model/rejoin.pml` checks this, though not across a change of voters.
Both lanes were also given the same seconds, since each avoided only those that the other had already. Lane B now avoids those that lane A is about to get, among the servers that are up by then.

**Second fix.** That left a bridge of each lane that restart together, or all of one lane's voters: they may be the only ones that had a fence. A model-run check of a whole show met it in most seeds, with 7 s of silence.
A voter's reports reach the registry only through its cell's room servers. Each now remembers the highest that it passed on, and a voter that starts may vote once it has the highest of all their answers, with no wait.
A room server that has restarted answers only after the voter has reported while caught up. A voter reports no new version until a room server that it already uses knows of a newly added one, so that its next run knows whom to ask.
A voter that has just started needs most of them for that, or [the word of one](restarted-voter-confirms-nothing.md). At first every voter needed most of them, and a model's reading found that replacing a dead room server then stopped hand-offs.
That assumes that a cell's room servers are not outnumbered by new ones while all of them run on behind a cut.

| Another witness | Why not |
|---|---|
| The voter's disk | An old disk cannot be told from a current one, and each report would wait for a sync |
| The cell's voice servers | Each report would have to wait for them |
| For a second, the other lane's bridge | Losing both voting bridges would freeze the floor, with the registry up |

**Still open.** If one of the cell's room servers is down too, or restarts with the voter, it may have been the only one to pass a report on. The registry could count only reports that two have passed on, but then a cell that has lost two could not hand off.
If a report needs w of n room servers and a restarted voter hears r of them, safety takes w + r > n. Hand-offs with two of three down take w = 1, and this case takes r = 2, so no rule gives both.

**Cost.** A report that takes over 2 s to be read passes no barrier. With one or two cells, a lane that lacks a voter cannot replace its broker while the other lane's voters are away too, which takes three lasting faults.
Of 240 simulated clusters that lost two to four nodes for good, the same 157 could hand off before and after. Four, which had each lost four nodes and could not hand off, are now silent as well.

**Tests.** `VotersTest.carriesOnWhileEachNodeRestartsInTurnWithTheRegistryDown`, `countsNoReportOfABridgeThatHasSinceCaughtUpFromThoseWhoLackedTheFence`, `letsNoBridgeCatchUpFromAnotherLaneThatHasNoLease`, `replacesNoBrokerOnTheWordOfOneBridgeOfFour`,
`letsNoBridgeCatchUpFromRoomServersToLessThanItReported`, `carriesOnInTwoCellsWhenBothOfOnesBridgesRestartTogetherWithTheRegistryDown` and `carriesOnInTwoCellsWhenALanesTwoBridgesRestartTogetherWithTheRegistryDown`.
`carriesOnWhenTwoBridgesRestartWithADirectoryDownToo` is expected to fail.
