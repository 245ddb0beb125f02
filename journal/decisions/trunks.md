# An access network for a million simulated listeners

The largest run that held had 150,000 listeners on 690 cores, of which the relay used 24. The rest went on a rented network that charges 4 to 7 µs
at each end for a packet of any size, and on a socket for each listener. A host could play 4,900. Now it plays 10,000 on a third of 8 cores.

## Where to pack

| Option | Why not |
|---|---|
| A send path in the voice server that packs by host | Cheapest, but the run would no longer measure the server that ships |
| A TUN device and a routed range | Needs root, and a system call for each datagram |
| Listeners on their servers' hosts | Tried before: nobody crosses a network, and a failover fills one host's tunnel |
| Each listener has an address in 127.0.0.0/8, which one socket on every host picks up | chosen |

These were decided by argument, and only the last was built. The server pays for a loopback send, which includes the kernel's receive path. It was no cheaper than a send to the network: 4.69 cores against 4.66 in the comparison below.

**One trunk for each pair of hosts,** and not for each thread of listeners, which would make four times the packets. The price is a ring in memory to each thread.

**A budget of packets, and no timer.** Flushing each trunk after 4 ms makes 5,000 packets a second with 20 peers and 30,000 with 120. Sending the eight oldest in each millisecond makes at most 8,000 with any number, and waits less with few.

## With trunks and without

`trunks-agree.toml`, one run each, on two sets of 19 machines: eight voice servers, and eight hosts with 3,125 listeners each. It has no rejoin, which without trunks would measure the tunnel.

| | Without, MTU 1500 | With, 59,000 bytes |
|---|---|---|
| Frames played | 56,187,215 | 56,181,543 |
| Latency, median and p99, ms | 50.0, 77.8 | 49.2, 75.4 |
| Worst gap; on clean links, ms | 323; 181 | 347; 150 |
| Delivered; on lossy links | 0.9999999; 0.99924 | 1; 0.99921 |
| Hand-off, ms | 456 | 458 |
| Frames a datagram | 2.808 | 2.807 |
| Share sent as standbys | 0.015 | 0.014 |
| Cores of the voice servers | 4.66 | 4.69 |
| A listener's datagram in steady play, on one host, µs | 16 to 17 | 13 |

## What a listener still costs

We aimed for 5 µs a datagram of three frames, and have 12 to 13 on those machines, with 2,500 listeners on a thread. The trunks' own threads add 2.2 to 3, nearly all in the kernel.
Samples of the clients' threads divide it so:

| Share | Where | Floor |
|---|---|---|
| 40% | the SDK's state: ordering, lines, failover, timers | |
| 23% | its ChaCha20, SHA-256 and parsing | |
| 18% | the link model and its delay line | one copy, and three cache lines: 0.4 µs |
| 10% | the judge and the playout schedule | 240 bytes compared, and six cache lines: 0.7 µs |
| 9% | finding the client, and its timer | two cache lines: 0.2 µs |

So the rig's own part is about 4.5 µs, against a floor of 1.3 at an assumed 100 ns for a cache line. It visits each listener twice, when a datagram enters its link and when it leaves, and the cache has forgotten it in between.

| Change | Gain | Kept |
|---|---|---|
| No socket for each listener | 3 to 4 µs, with the next two | yes |
| A datagram that is only put aside does not tick the SDK | not measured alone | yes |
| The clock is read once for each step; a clean link has no history to look through; the delay line knows its next time | about 1 µs with the next, which is within the noise of a run | yes |
| Reading a millisecond's clients ahead of their turn, so that the misses overlap | none: the rig's share was 36% before and 37% after. The wait moved into the fetching, as it had once before | no |

Not tried: holding a datagram for a link of constant delay in one queue for the whole thread, without visiting its listener. By the profile that saves about 1 µs. It would give real runs another link model than the simulation's.

## The rig in a stampede

With 10,000 listeners of one host rejoining at once, the first rehearsal stood still for 520 ms. We suspected the hypervisor; the collector's log showed the heap growing, and touching its new pages.
With a fixed heap, and the collector at the clients' priority, the longest pause was 47 ms, and the rejoin took 4.8 s in place of 7.1.

That run was still void: 2,500 key exchanges on a thread waited up to 763 ms. So a cell's listeners are now played on the hosts of all other cells, a fifth as many on each.

## Listeners need hosts of their own

We had hoped for 120 hosts of 8 cores, each with two voice servers and 10,000 listeners. Four such hosts were half idle. Twenty-four were not: some ran a third slower than others,
the tunnel took over a core, and a thread that fell behind had its listeners ask for cover, which put it further behind. Each row is one run of the final with 8 servers a cell and 240,000 listeners.

| Hosts | Clients' threads | Worst lag | Verdict |
|---|---|---|---|
| 24 of 8 cores, shared | 4, anywhere | 5,491 ms | void |
| The same | 6, on the last six cores | 2,212 ms | void, and worse for listeners. The network's kernel threads run on the last two cores, at a lower priority |
| 24 of 6 cores for servers, and 24 of 8 for listeners | 6, on the first six cores | 168 ms | it counts: the relay failed |

The reports of [the first](../measurements/failed/trunks-240k-shared-hosts.json.gz) and [the last](../measurements/failed/trunks-240k.json.gz) are kept. The last run also had the new failover, so it does not say that sharing would still fail. In a cell of 200,000 on 28 hosts of its own, the lag was 42 ms and a key exchange waited 41 ms.

## Stalls

| Evidence that a host stalled | Why not |
|---|---|
| The clients' lag | It also rises when the relay sends them too much |
| Stolen time | Sampled, summed, and not reported by every hypervisor |
| A sleeping thread on each core that wakes 100 ms late | chosen |

The second figures leave out whole hosts, and not seconds, because a record keeps only the longest gap of each second and cannot say what that hid.

## Trunks in 0.4.0

- The voice server still sends each listener its own datagram, to an address in 127.0.0.0/8. The drill picks it up on the server's host.
- Link models and faults act on each datagram, as without trunks. A real partition cuts the trunks too.
- Nothing is sent again. A trunk's delay and loss count against the relay.
- A full trunk leaves at once. A host sends eight others in each millisecond, so a datagram waits up to 3 ms among 20 hosts and 15 ms among 120.
- Traffic between nodes, and that of the large rooms' speakers, does not use trunks.

| In the report | Meaning |
|---|---|
| `datagrams_in_trunks`, `datagrams_per_trunk` | absent without trunks |
| `lost_in_trunks` | a share, which includes what a real partition took |
| `trunk_delay_ms`, `trunk_delay_ms_in_median_period` | from packing to unpacking: the longest of the run, and the longest in a host's median period |
| `client_us_per_datagram`, `trunk_us_per_datagram` | the CPU time of the clients' threads for each datagram received, joins included; and of the trunks' threads for each one carried |
| `busiest_host_percent` | of its cores, in one period |

`NAME.host.json` has these figures for each period. Give listeners hosts of their own, with 8 cores for every 10,000.

A host has *stalled* if one of the drill's watchdog threads, one on each core, wakes 100 ms late or more. That points to the hypervisor or a pause of the drill itself.
A busy relay cannot cause it, provided that the drill may raise thread priorities (root, or `RLIMIT_NICE`).

Each thread of listeners has a core of its own. If it falls 40 ms behind, it moves to the host's other cores for a second, because a hypervisor may be taking that core's time.
That does not help on a host that loses much time on all of its cores, so give the listeners the hosts with the least stolen time.
