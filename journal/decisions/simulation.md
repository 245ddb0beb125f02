# The simulation, and whether it can find anything

The promises are about what happens when several things go wrong at once, and a real cluster gives about one fault every ten seconds.
So every role is a state machine on an `Env`, and `drill fuzz` runs random schedules on them in virtual time. This note is about what we left real, what we
did not, and how we found out that our first clean result meant little.

## What stands in, and what does not

**Raft is a stand-in.** Ratis owns threads, gRPC channels and files, and cannot run in virtual time. We could have written a small real Raft for the simulation, but
its bugs would be ours and none of them Ratis's. The stand-in sees all members at once and only reproduces what a user of the log has to live with: no majority,
slow elections, a leader who is the last to know, and writes whose fate is unknown. It also has the real log's rule that a restarted member has no vote until it has
heard a leader or everybody. Whether Ratis keeps its side is for the tests in `raft/` and for drills on real processes.

**Cryptography is real.** We expected handshakes to dominate. A profile of 60 schedules said otherwise: the curve arithmetic was about 11% of samples,
and ChaCha20-Poly1305 on the small messages between servers about 35%. Stubbing both would at best have halved the cost of a schedule, which was 1.3 core-seconds, and would have
put a switch for "no encryption" into the product. We left it. The price is that 10,000 schedules take about four core-hours, or ten minutes on 24 cores; the aim was a few.

**The fault layer is shared.** Loss, delay, cuts, floods and clock steps wrap `Env`, so one implementation serves both worlds, needs no root, and a schedule that fails in the
simulation can be run unchanged on real processes. The kernel that we develop on has no netem anyway.

## A clean result that meant little

The first 960 usual and 200 harsh schedules had no violation at all, in code that was hours old. We did not believe it, so we planted eight bugs, one at a time,
and counted how many of 60 harsh schedules noticed each.

| Planted bug | First generator (87d8ae0) | With partitions | With runs of partitions alone (b48ff81) |
|---|---|---|---|
| The barrier does not wait for old frames to expire | 19 | 20 | not run |
| The SDK plays frames of any age | not run | 59 | not run |
| A broker's lease never ends | 0 | 2 | 6 |
| One cell's vote is enough for a lease | 0 | 1 | 4 |
| A vote counts before the broker has the voter's catalog | 0 | 0 | 2 |
| The barrier does not wait for a blocking set of cells | 0 | 0 | 2 |
| The barrier waits 100 ms for a silent broker, not its lease | 0 | 1 | 1 |
| A restarted bridge votes at once | 0 | 0 | 0 |

The first generator could not see any bug in the leases, which are the hardest part of P5. Its only cut isolated a broker completely, and a broker that reaches no listener does no harm.
The dangerous broker is one that has lost the registry and kept some cells, so we added the `partition` fault, in which each cell keeps one side or both.

Mixed into the pile-up, partitions found little. The likely reason is that hand-offs there often stall, and that the deposed speaker is seldom the one whom the stale broker still believes in.
Two in five harsh schedules are now nothing but partitions, with one forced hand-off in each, and that found the two bugs that had still been missed.
The restarted bridge needs a fence, a restart and a change of sides in the right order. No schedule of these 60 did that; `BarrierTest` arranges it by hand.
The counts are small, so they show that a bug can be found and say little about how often.

## What it found

One violation came up in 2,100 usual schedules at 8dd6dd4: with seed 840 a listener heard nothing for 614 ms after its server vanished. Its link lost 1.7% in bursts, but had happened to lose nothing so far,
so the SDK took it for clean. On a clean link, requests to the standby back off, in order not to bury a standby that is merely busy. The link's first burst then took five of them in a row.

The seed passed again a few commits later, by luck: any change to the code changes a seed's run. A scenario with only such listeners (200 phones, 1% loss in bursts of 2, the busier of two servers vanishing after 5 s)
showed that the bug was still there. Over 100 seeds, about 10,000 failovers:

| | Gaps over 500 ms | Worst |
|---|---|---|
| Requests back off unless loss has been seen | 3 | 784 ms |
| An overdue request is repeated up to 11 times, 12 ms apart, while the server is wholly silent (d5e9d0c) | 0 | 460 ms |

A busy server is late but not silent, so the back-off still protects a cell that is short of CPU. A long enough burst can still break the bound; the test in `FoundByFuzzingTest` goes up to 8 datagrams.
Since seeds do not keep, a finding is kept as a test with the luck taken out.

## Ten thousand schedules

The generator then learnt to add cells, make cells rejoin and flood, and open and end small rooms (9da2332). At d5e9d0c, 700 harsh schedules had no violation, and 7 of 1,400 usual ones broke `gap_ms`.
At 9abe46d, 30 of 10,028 usual ones broke a time limit, and none broke a count. The seeds below are of that commit, and those over 20,000 of d5e9d0c. Seed 5218 failed in two ways.

### The relay was wrong

| Seeds | Cause | Fix |
|---|---|---|
| 464, 1754, 2604 and 10 more | A flood runs with its bridge's credentials, so its handshake displaced the bridge's session at the broker. When the flood stopped, the bridge still needed 700 ms of silence and a new handshake | The broker keeps the displaced session, and a ping on it takes the link back (0389f97) |
| 3958, 7137, 21193, 21234 | A voice server that lost 45 to 85% kept its promises with the datagrams that got through. Its lossy feed passed for a silence, so nobody asked for cover | Cover at the last moment, and a server that distrusts a silence after its feed has failed or while it holds frames (b5ea874) |
| 1561 | A burst of 8 lost datagrams outlasted the cover, while the claim for the seat backed off | see `FlakyPathTest` |
| 8157 | A first request for cover, right behind its hello, got no answer | see `FlakyPathTest` |
| 20732 | A restarted server named no standby until its peers had reported | see `FlakyPathTest` |
| 20796 | A hand-off was acknowledged while only the registry knew that its barrier had passed | The acknowledgement waits for the cells (9b32b44) |

We put only the first fix into the failing build, under the old judge, and all 13 gaps went under the limit. Its directed test has a gap of 880 ms without it. We had also suspected the flood's debt
in the broker's allowance, which needed no change.

Our first version gave the link back on any ping (bb46060). It passed 3,100 random schedules and broke `scenarios/bad-cell.toml`, whose flood lasts 10 s where a random one lasts 3 at most: `rejoin_s` went from 3.16 to 9.84.
The link went to and fro, so the bridge heard pings and no frames. Now a link goes back only after 50 ms of quiet, and the figure is 3.16 again.
From the code, the listeners stayed because a bridge takes any datagram from its broker as a sign that the last pulse still holds. That weakness is still there; we know of no fault that reaches it now.

For the server that half works, counting missed frames alone left 17 of 2,352 simulated listeners over 500 ms. With the fix in the table it was 0 of 7,840, and the worst gap 490 ms, so there is little to spare.

### The judge was wrong

Each of these changes (f7c9961) had a second reader and has a test. We put them alone into the failing build, where the runs stay the same: these 14 seeds passed, and two of the relay's own still failed.

| Seeds | What it did | What it does |
|---|---|---|
| 221, 2372, 2901, 4915, 5583, 6489, 6678 | A listener who never heard was charged to its last cell, from the time of its first seat. One that sat down in a failing cell during a pause, and moved, counted against the healthy cell | The silence belongs to the cell in which it began, like any other |
| 2519, 9286 | A crash loop killed a whole cell just before the fault ended, 3 ms before in 2519. A frame in flight was played after that end, so the gap counted as a healthy cell's | A cell counts as failed for a listener until it has played a frame captured after the fault |
| 3684, 4284, 5218, 8286, 9462 | The drill's own flood noise, sent at a server that had been replaced long before, counted as audio to the dead | Only what the role sends counts, in a flood too |

The second is a loosening: gaps that begin up to one delivery delay after a cell's fault has ended move from the limit of 500 ms to that of 5 s. Those frames were lost with the cell, and a lost cell is promised 5 s.
It would probably have excused the flood's gaps as well, which is why we tested that fix without it. For the first, our guess had been that a room's end was counted as speech. It was not.

At 0389f97, 500 fresh usual schedules and 150 harsh ones (seeds from 40001) had no violation. Nor did the whole range again at ced1b51: see [the promises](../measurements/promises-up-to-0.3.0.md#the-runs-behind-the-figures).

## What it cannot find

Work takes no virtual time. The worst failures that we have seen were all of overload: a retry storm, cold JVMs, and client threads that fell behind. Real processes showed every one of them first.

Real processes also need a slower schedule. With the simulation's 3 s between faults, on six shared cores, registry members were hit again before they had rejoined. The registry lost its majority, and since it then
needs every member at once, it stayed down for 57 s. Nothing unsafe happened, but the run had left its own assumptions, so `drill random` has `--settle`.
