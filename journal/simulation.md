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

## Still open

The generator then learnt to add cells, make cells rejoin and flood, and open and end small rooms (9da2332). At d5e9d0c, 700 harsh schedules (seeds from 20001; 5,603 faults, 3,210 hand-offs) had no violation.
Of 1,400 usual ones (6,136 faults, 8,611 hand-offs), none broke a count either, but seven broke `gap_ms`. They replay at that commit. The causes below are read from traces of the clients' datagrams, and no fix has confirmed them.

| Seeds | Gap | What happened |
|---|---|---|
| 20471, 20762, 21348 | 562 to 841 ms | A flooding cell's own listeners, in a gap that starts within 0.1 s of the flood's end. The flood takes over the bridges' links, and they need time to dial again. The judge puts a failed cell under `rejoin_s` only until its fault is undone |
| 21193, 21234 | 518 and 540 ms | A listener of a voice server that loses 85% or 46% of its datagrams. Cause not found |
| 20732 | 560 ms | A server crash-loops in a cell of two, and a listener seems to have rejoined that same server with no standby |
| 20796 | 595 ms | The whole registry is cut off during a hand-off, and nobody hears the successor until the cut ends. The grant was probably acknowledged before any broker had it |

## What it cannot find

Work takes no virtual time. The worst failures that we have seen were all of overload: a retry storm, cold JVMs, and client threads that fell behind. Real processes showed every one of them first.

Real processes also need a slower schedule. With the simulation's 3 s between faults, on six shared cores, registry members were hit again before they had rejoined. The registry lost its majority, and since it then
needs every member at once, it stayed down for 57 s. Nothing unsafe happened, but the run had left its own assumptions, so `drill random` has `--settle`.
