# A rig that gives a verdict

Three shows ran at full size on 0.5.0, and [none gave a verdict](../measurements/where-the-time-goes-in-0.5.0.md). Their reports say why.

| Why a run was void | In the final | In the push | In the night |
|---|---|---|---|
| Hosts whose nodes were not ready at the guessed start | 4 | 10 | 1 |
| Threads of listeners that fell behind and lost datagrams | 63 | 37 | 0 |
| Hosts that stalled for 100 ms or more | 55 | 30 | 29 |

A cluster of 250 machines costs 34 core-hours for each idle minute, so a start cannot simply be put off for longer.
Everything below was tried on one busy machine, with up to nine hosts on four cores. It has since played the rehearsal twice on nine machines of 2 cores, but had not run at full size when this was written.

## Starting

| Option | Why not, or why |
|---|---|
| A later fixed start | 50 s was too short for the slowest machine, and is waste for the rest |
| A conductor that sends commands | It is a remote shell, and [fails in the partitions that we test](drills-on-hosts.md) |
| A meeting that only hands out names and a cue | Chosen. Each host still works out the whole drill from its own copy of the plan |

A machine sends its whole state a few times a second, each time on a new connection, and gets the meeting's whole state back. So there is no session to repair, and silence is the only sign of death.
The meeting's logic reads no clock and does no I/O, which let `SeriesTest` try every time limit in half a second.

Only the speakers' host takes the start from the cue. The others take it from that host's clock, which they read anyway, so no wall clock matters any more.
Readiness is seen once and then kept. The old check, 2 s before the start, could void a run because one of 240 servers was late just then.
Each show gets a fresh JVM, and so does the judge: a hang or a full heap then costs one show, and not the series.

Hosts used to linger for 17 s after a show, in case another still needed their nodes. Now they stop when all have their records. A show of 55 s, with its lead and sound check, took 58 to 59 s from the cue to its end, where the limit is 72.

We killed one machine before the start: the meeting named it after 20 s, and the spare had its part 7 s later. Another, killed in a show, was named after 20 s, and that run was void.

On the nine machines each show lost 30 s while its voice hosts made their start cache, the second too, because the parts had moved. Now every machine makes it once, as soon as its speed is measured. At the lowest priority that failed once on starved cores, so it runs at the usual one. The first show still waits for it.

The test of speed takes 2 s, and cannot find a machine whose time is stolen later. So the rank also counts the share that was stolen in the shows so far. Whether that predicts anything is not measured.

## A listeners' host that stalls

Such a stall says nothing about the relay, but a rule that excuses it can hide real failures.

| Option | Outcome |
|---|---|
| Excuse nothing, as before | Nearly every run is void |
| Leave out the hosts that stalled | A host would lose 165 s for 100 ms, and the final lost 40% of its listeners that way |
| Call the frozen app's code | Too generous. One freeze marks a listener as troubled for good. Its later hand-offs are not timed, its moves are not counted, its listing may lapse, and any gap that touches the freeze loses all its missed frames |
| Take off the stalled time, and change nothing else | Chosen |

The listeners' threads and the watchdog wake together after a stall, in either order. A first sketch had the watchdog announce the stall, which would have come too late about half the time. So a reader looks at when each watchdog was due, and records a stall that is still going on.

The clients' lag loses the stalled time too, and no more. A host that collapses under its load still voids the run. So does a late speaker, because listeners on other hosts hear that, and nothing at their end explains it. That will still void a night in which a listeners' host with small rooms stalls for 200 ms.

| We stopped, in a show of 30 s with 600 listeners | Longest gap as heard | As judged | Excused | Verdict |
|---|---|---|---|---|
| One of two listeners' hosts for 0.9 s | 1,072 ms | 148 ms near the stall | 1.7% | passed |
| The same for 4 s | 6,182 ms | 2,165 ms | 7.6% | void |
| A voice host for 0.9 s | 476 ms | 335 ms | 0 | passed, by its standbys |

The second row shows a limit of the rule. A listener that is silent for seconds has to find a server again, and that time counts against the relay, as it does after an app's freeze. A single stall of several seconds can therefore fail a large run without voiding it.

## The rig's own faults

- The audit sized its sample without those who arrive in events, and so read 6,600 listeners in the push. The push now states its 3,000 look-ups a second.
- The same omission chose the JVM. With 6,000 listeners in its rooms, the push ran its directories and its registry on the JVM for small clusters, which has no optimising compiler. So the push's figures for the directories overstate their cost by an unknown amount.
- An answer counted as whole although the listener's own cell was silent. Skipping every answer with any silent cell would have ended the audit at the first lost cell, so only that cell's silence counts.
- The speakers of rooms with no listener all ran on the casters' thread. They are now spread over the listeners' hosts.
- The registry, brokers and bridges had 256 MiB to 1 GiB of heap. They now have the manual's.

One rehearsal failed because a listener never heard, and the report did not say who. It now gives the join's trace. That was a phone which rejoined 5.5 s before the end. Its hellos went unanswered for 3.9 s, at two a second, and 2.3 s of that were its own link's bursts.
The judge was right by its rule: a burst that is counted in packets is no excuse for never hearing, since it lasts the longer, the less a client sends. The rule and the scenario stay as they are.

## What the trunks cost

At full size the rig took 73 cores of the voice hosts, or 0.6 of each. It has not been cut. The new meter shows where it goes. This is one voice host that sent 32,000 datagrams a second, a fifth of the final's, in one run on a busy machine:

| The rig's thread | Milliseconds a second | In the kernel |
|---|---|---|
| Packing trunks | 75 | 64 |
| Unpacking them | 46 | 42 |
| Compilers | 31 | 0 |
| The meter | 19 | 16 |
| An idle thread of clients | 16 | 6 |
| Four watchdogs | 15 | 6 |

Nine tenths of the trunks' time is the kernel's, and the packer's 2.3 µs for each datagram would be 0.35 of a core at the final's rate. Java has little to give there. Only taking datagrams from the server without a socket would remove it, and then the drill would no longer run the server's real path.
The idle thread and slower watchdogs could save about 5%.

The wait of up to 15 ms comes from 112 peers and 8 trunks a millisecond. More trunks would load the machines' network, which took more than the rig did. Giving each cell its own 19 listeners' hosts would cut the wait to 2.4 ms, but would put a cell's rejoin on a sixth of the hosts. A newcomer already waited 374 ms for its key exchange, and 500 voids the run. Both need a cluster to judge, and neither was tried.
