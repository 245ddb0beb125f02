# Climbing from one machine to a full cell

The simulation passed long before any real run did. Work takes no time there, and every failure below was one of time.

## One machine, 12,000 listeners

| Try | Result | Cause, and what changed |
|---|---|---|
| 1 | 0.2% delivered | The machine was shared, at a load average of 230 |
| 2 | 10 s gaps for the first 20 s, then fine | 54 cold JVMs, each compiling with all 32 cores in mind and faulting in a 1 GB heap. Voice servers now warm up, heaps are touched at the start, control roles use the quick compiler in small drills, and the load generator gets a sound check |
| 3 | 99.85% delivered | 1,000 simulated listeners on a thread was all of that thread. Now 400 |
| 4 | Every limit met, but the clients lagged 289 ms, so void | Six directories used 8 cores: 12,000 joins made 13,836 Raft entries. We had been proud that a batch "waits for no timer". Entries are now 25 ms apart unless 32 commands wait |
| 5 | Half delivered | The machine was shared again |
| 6 | Passed: gap 94.5 ms, p99 31.5 ms | This is the baseline |

## Many machines

The rented machines' network is a tunnel with one thread. We sized from its figure between two machines, about 250,000
datagrams a second. That was wrong: with 40 peers, a listeners' host saturated at about 4,900
listeners, or 82,000 datagrams a second.

The relay bundles by its own CPU load, and cannot see that limit. With one frame a datagram, 12,000 listeners on two hosts
got half of their frames. So all larger runs force three.

| Arrangement for 200,000 | What happened |
|---|---|
| 40 hosts of 6 cores, each a server and 5,000 listeners, 30% or none crossing | Out of CPU at 130,000 to 145,000 |
| 40 server hosts, 39 listener hosts | Clean to 195,000 at p99 80 ms. Then the listeners' tunnels filled |
| 40 hosts of 8 cores, listeners local | All 200,000 at p99 61 ms on a quarter of the CPU. But a dead server's 5,000 listeners then all cross into one host, and fill its tunnel |
| 40 server hosts with 2,200 local listeners each, 39 hosts with 2,900 | Held through every fault but the rejoin |

## The rejoin that never ended

Passing the limit should cost the excess. It cost far more, and did not heal. A listener that missed audio asked its
standby to cover, asked for repairs and asked the doors for another server, and all of that went through the same full
pipe. In the worst run, 200,000 listeners sent 42 million `LOCATE`s in 95 s and the servers sent two frames for each one
played.

Backing off in all of those (8f1d418) cut `LOCATE`s to 1.6 million and moves to a sixth, though the arrangement changed
too, so the two runs are not a clean comparison. It was not enough. In a rejoin about 172,000 are back in 6 s, and then the
count sags to 162,000 and stays there. Some hosts also run out of CPU for their simulated handshakes, and that lag starts
the requests for cover, so we cannot yet say how much of this a real audience would see.

With local listeners the comparison is clean, and the back-off made no difference: before it and after, the first rejoin stalled at about 150,000. The
tunnels, at 96 to 99% of their thread before the change, then carry little but the standbys' covers and the doors' traffic.
[a-full-network.md](../decisions/a-full-network.md) has the cause and the cure.

## From never to three seconds

We had guessed that the tunnel was short of bytes. A bare C sender showed that it charges by the datagram: 4 to 7 µs at each end, the same
for 120 bytes as for 620. That is why larger bundles help here.

Each row is one run of `stampede-full-cell.toml`. The three figures are the time until the last of 200,000 hears: in a plain rejoin, with the
directory's leader killed, and with half of the servers replaced.

| Change | Cores | Seconds | What we saw |
|---|---|---|---|
| Waiting out a full network; bundles chosen by the servers | 339 | 25, 37, over 20 | It now climbs back. But a quarter of the listeners' hosts were out of CPU, and a quarter is too few to make a server bundle more |
| Six frames a datagram, fixed | 339 | 11, 11, over 20 | No half-joins any more. Every host was short of CPU in the rush |
| Half of the listeners on their servers' hosts | 339 | 13, 14, over 20 | We expected to save the tunnel's cost. The compiler took as much as a core on each host instead |
| No speculation in the compiler; more hosts | 591 | 3.5, 6.5, over 20 | 191,000 in 2 s. The tail was one server whose own tunnel was full, and whose listeners stayed with it for good |
| Listeners leave such a server; replacements get the freed hosts | 591 | 2.6, 2.8, 10.7 | Those who started among the dead doors asked them one after another |
| Doors are asked from all over the list; a full server sends its line elsewhere | 789 | 3.2, 3.6, 9.1 | The first run that was not void. 6,000 were told to wait 5 s, by the rule for overload |
| A long line is sent elsewhere too (19b2091) | 789 | 3.4, 3.9, 9.7 | Worse: four times the refusals of the run before last, and gaps of 1.4 s |
| Lines wait their turn again; the rule for overload starts at 30,000; a slow handshake is no jam | 789 | 2.8, 3.3, 5.4 | 95 listeners were late |
| A second turn is cut to 500 ms (41e3a99) | 789 | 2.6, 3.2, 9.1 | No gain, so it was taken out. The third figure may simply vary this much |

**The compiler.** It compiles only the branches that it has seen taken, and a stampede takes all the others at once. Each one threw away a hot loop, at
the moment when the loop was most needed. Two flags turn that betting off, for 5 to 10% of the Java code's time. The same run also had more hosts,
so the gain is not all theirs; the compiler's share of a voice host in the first rush fell from 93% of a core to 21%.

**Sending the line elsewhere** looked like the obvious cure for a tail. But each server learns of its peers' load 200 ms late, so all of them
sent their lines to the same few, and each bounce cost eight datagrams of the one thing that was short. Waiting one's turn is better.

## Half of the servers replaced

That left the third figure. Twenty servers have seats for 160,000, of which 100,000 are held by sessions that have not yet lapsed, and each one's tunnel is full at
about 2,000 joins a second. We had blamed those two limits. A cell of four to six servers with the same 5,000 listeners each shows the same tail for a tenth of the price, and there it had four other causes:

| Cause | How it showed | Change |
|---|---|---|
| New servers served only from the third second | Their logs | [A quicker start](../decisions/start-up.md) |
| A survivor deals about 30,000 turns in such a rush, which was exactly the count that meant a flood | 9.1 s is 4 s and the 5 s that a flood is told to wait | Turns are dealt three times as fast (80a8cb8) |
| A server that was full before the rush never *saw* a free seat, since each was taken at once, and so also said 5 s | On one machine, 29,673 of 30,000 were back at 5 s and the rest at 8.1 s | A line that moves is no lasting one (4c3d2a8) |
| Doors go by free seats, so the cold servers collected the whole crowd while the warm ones idled | Counters of each server, in simulation | A server with a line counts as nearly full (5f147d8) |

So "it may simply vary this much", above, was wrong: the 5 s rule had decided several of those rows, and the ideas that they rejected had not had a fair trial. We tried them again in simulation, with
four servers, a worker that takes 80 to 130 µs for each step of a join, and two cold servers that come after 1.2 to 2 s. Time until the last of 20,000 hears, against the same case without the idea:

| Idea | Without, s | With, s | Verdict |
|---|---|---|---|
| A server with a line is offered less | 4.4; with none replaced 2.7 | 4.0; 2.3 | kept; also a fifth fewer refusals |
| A second turn is cut short | 4.5, 4.5 | 4.4, 4.6 | no gain |
| Asking a door again after the first long turn | 4.5, 4.5 | 4.9, 4.9 | worse |
| Turns at 4,000 a second, not 2,500 | 3.65, 4.35 | 3.5, 4.1 | left: 10 to 15% more refusals, which a full tunnel would feel |
| No turn longer than 0.9 s | 3.65, 4.35 | 3.4, 4.35 | left: 30 to 40% more refusals |
| Joins may overfill a server by a quarter, for the seats of the departed | 3.65, 4.35 | 3.5, 4.0 | left: `seats` would no longer be a limit |

Putting off a newcomer's standby would save three of its seven round trips. It would also suspend P4 for it, so it was not tried.

On real machines a tenth of the cell took 8.0 s before the last change, void, with every host playing its own server's listeners. The drill steered those to their host's cold replacement, which no door would do, and now leaves them to the doors.
With both changes, and three more hosts for listeners, it took 4.95 s. Three things changed between those two runs, so they do not say which mattered.

**The full cell still missed it:** 4.3, 4.4 and 6.8 s at 6608c9a, on 488 cores, with the servers sharing their hosts with listeners. The 5 s tail and the long gaps were gone, and the cell was simply slow throughout.
The survivors seated 2,900 a second each in the second second, and were full soon after. The new servers' ports opened 1 to 2 s after the event, and then their hosts were 83% busy, with a whole core of that in the compiler.
The next things to try are the overfill above, and the quick compiler alone for a new server's first seconds. We had machine time for only this one run.

**On one core** a server with 5,000 listeners took only 270 joins a second, since it chose its bundle by its own load and left the handshakes what remained. It now bundles more while it turns joins away (146b16c), and takes 550.
Such a cell still needs 10 s, which is why [sizing](../../docs/sizing.md) asks for four cores.

## The final's sequence

At 150,000 a run that was not void failed, and the fault was the new patience for a full network. A join that has waited its turn dates audio by its first
hello, so until a ping is answered all audio looks late. The SDK took that for a jam and spaced its pings by seconds; on a phone one lost ping then cost the seat.
We found it by reading, from two listeners' timings. In simulation the old code broke 500 ms in 1 of about 320 runs of 2,000 rejoining phones and the new in none, which is thin evidence;
`JamTest` has the case itself. The next run, with the same seed and machines, passed.

## Power cuts

The first real power cut found a bug in the drill and not in the relay: the keys that a host copied at its start were never
synced, came back as empty files, and the nodes could not restart.

The run that passed reported 22,882 in `seated_evicted`, with 1,620 listeners. The records put all of them in the two faults on the
registry's hosts, which also held the brokers. With no feed anywhere, listeners rightly tried the other cell and were refused
again and again, and the judge counted each refusal as a lost seat. Nobody had lost one. Killing every broker in a simulation
of 100 listeners gave 1,080. It now counts once for each outage, and not while the listener's own server answers.
