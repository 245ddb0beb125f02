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

## What is still wrong

Passing the limit should cost the excess. It costs far more, and does not heal. A listener that misses audio asks its
standby to cover, asks for repairs and asks the doors for another server, and all of that goes through the same full
pipe. In the worst run, 200,000 listeners sent 42 million `LOCATE`s in 95 s and the servers sent two frames for each one
played.

Backing off in all of those (8f1d418) cut `LOCATE`s to 1.6 million and moves to a sixth, though the arrangement changed
too, so the two runs are not a clean comparison. It was not enough. In a rejoin about 172,000 are back in 6 s, and then the
count sags to 162,000 and stays there. Some hosts also run out of CPU for their simulated handshakes, and that lag starts
the requests for cover, so we cannot yet say how much of this a real audience would see.

With local listeners the comparison is clean, and the back-off made no difference: before it and after, the first rejoin stalled at about 150,000. The
tunnels, at 96 to 99% of their thread before the change, then carry little but the standbys' covers and the doors' traffic.
One clue is left: in both runs the second rejoin, in which the directory's leader is killed, was the only one to finish.

Not tried: a budget for covers and repairs at each server, as a share of its ordinary sending; and stopping the audio to a
seat that has been replaced sooner than the directory says so, since until then a rejoining cell carries up to twice its load.

## Power cuts

The first real power cut found a bug in the drill and not in the relay: the keys that a host copied at its start were never
synced, came back as empty files, and the nodes could not restart.

The run that passed reported 22,882 in `seated_evicted`, with 1,620 listeners. The records put all of them in the two faults on the
registry's hosts, which also held the brokers. With no feed anywhere, listeners rightly tried the other cell and were refused
again and again, and the judge counted each refusal as a lost seat. Nobody had lost one. Killing every broker in a simulation
of 100 listeners gave 1,080. It now counts once for each outage, and not while the listener's own server answers.
