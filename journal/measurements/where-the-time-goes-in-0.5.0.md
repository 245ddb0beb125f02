# Where the time goes in 0.5.0

We ran three shows at full size on 04d93751, once each, before choosing what to speed up. None passed. The reports are
[the final's](failed/final-0.5.0.json.gz), [the push's](failed/push-0.5.0.json.gz) and [the night's](failed/night-0.5.0.json.gz).

The machines were 247 shared virtual ones of 8 cores, and worse than a good cloud's. The hypervisor took 1.1 cores from the median voice host, over 2.9 from a tenth of them, and 5.0 from the worst.
Listeners and the other roles got the steadiest machines. Each host sampled its stolen time, and each thread's running and waiting, once a second.

Safety held. Of 10.5 billion frames played in the final and the push, none was out of order, repeated or from after its fence.

## The final

`scenarios/final.toml` has 1.2 million listeners. The run was void: 24 of the 112 hosts that played listeners fell over 200 ms behind, and nine of them heard nothing for up to a minute.
The table is of the 67 hosts that never stalled or lagged by 120 ms, which had 718,000 listeners.

| Phase | Half of the hosts | 90% | The last | The limit | How the limit was counted |
|---|---|---|---|---|---|
| A cell of 200,000 rejoins | 3.7 s | 3.9 s | 4.3 s | 0.25 s; 0.5 for phones | Curves 0.13 s on each server's four cores, packets 0.04, and three round trips with a commit 0.08 |
| A cell is lost | 3.1 s | 3.6 s | 3.9 s | About 1 s | An estimate: a rejoin, and the time to notice |
| Worst gap on a clean link, in 11 s with no fault | 438 ms | 469 ms | 528 ms | 60 ms | One bundle of three frames |
| The same in 75 s with six faults | 770 ms | 1,186 ms | 1,337 ms | About 120 ms | A bundle, two roll calls and a round trip |

In the rejoin, half of the listeners had seats after about 1.4 s, and 99% after 3. When the cell was lost, nine in ten had seats after 2 s.

| One frame, from capture to play | Typical | Slowest 1% | The limit | How the limit was counted |
|---|---|---|---|---|
| In the speaker's region | 61 ms | 148 ms | 40; 70 ms | The quickest frames took 20 ms, links vary by 10, and a bundle waits up to 40 |
| In all regions | 100 ms | 190 ms | About 75; 140 ms | The same, with the regions' distances |

The voice servers used 275 cores to deliver 55 million frames a second, and all other roles together used 9.
The limit is 113 cores: a bare loop in C takes 6.2 µs for a datagram on loopback, and there were 18 million a second. AF_XDP on a real card would need 28.

### What the 960 cores of the voice hosts did

These are of the 11 s with no fault.

| | Cores | Of which |
|---|---|---|
| Sending | 167 | The voice servers' time in the kernel |
| Computing | 108 | Shards 45, hubs 36, compilers 22 |
| The rig | 172 | Trunks and watchdogs 73; the network's tunnel and the rest 99 |
| Stolen by the hypervisor | 176 | |
| Idle | 337 | At least 1.2 on every host |
| On disk | 0 | The directories' disks were at most 38% busy, in the rejoin |

Voice threads waited for a core almost as long as they ran, although every host had idle cores.

### Why the last were last

They were on slower machines. Of the gaps over 250 ms, 94% were on a voice host that was losing over 2 cores at that moment, and 70% were on the 30 hosts that usually did.
On a host that lost over 3 cores, the latest wake-up of a second was typically 34 ms late, and 162 ms at p99. Its listeners had gaps of 300 to 400 ms nearly every second.

Slowness lasts, so it can be foreseen. After five slow seconds a host stayed slow for the next 30 in 73% of cases. For other hosts the figure was 8%.

The relay answered slowness with more work. Standbys sent 11% of all frames, 264,000 listeners were moved, and a listener sent 1.85 datagrams a second where it sends 0.72 at rest.
A slow server emptied, forgot that it had been slow, and was filled again. Listeners on the nine collapsed hosts were sent 30 to 39 datagrams a second instead of 18.

## The push

1.2 million listeners came to cold servers within 5 s. The drill's audit sized its sample wrongly, and sent 3,300 look-ups a second.
So this run shows the door beside a busy backend, and not the door alone. The table is of the 95 steady hosts.

| Phase | Half of the hosts | 90% | The last | The limit |
|---|---|---|---|---|
| Half of a host's listeners have seats | 4 s | 4 s | 4 s | 2.8 s |
| 99% have | 11 s | 11 s | 12 s | 5.3 s |
| 99.9% have | 16 s | 17 s | 18 s | 5.5 s |

Each limit is the time by which those listeners had come, plus one join. When a cell then rejoined, 4% were still out after 14 s (limit 0.5 s).
When a region of 400,000 was lost, and 94% of the remaining seats were needed, 8% were still out after 18 s (an estimated limit of 1.5 s). 2,823 joins had no answer within 10 s.

The hosts finished together, so this is no tail of slow machines. They waited for the directories: each leader's one thread was 75 to 90% busy, and their sockets dropped 2 million datagrams.
The voice servers used 504 cores in the rush. Compilers took 174, shards 166, hubs 97, and key exchanges only 57.

The report's one `lost_acks` is the audit's mistake. It took an answer that named a silent cell for a whole one.

## The night

`scenarios/finals-night-hosts.toml` has 50,000 rooms, and ran on 237 machines. Two faults of the rig spoilt it. One thread played the casters and 12,400 idle speakers, so nobody heard the final.
And the registry's heap was 256 MiB to 1 GiB, where the manual asks for 1.4 GiB.

The registry still should have slowed down, and it collapsed. It answered 7,850 calls and refused 692,223, dropped 55% of its datagrams, and changed its leader nine times.
It deposed healthy brokers, and one lost broker silenced small rooms for 7 s. Brokers used 47 cores, and bridges 17.

## What we chose from this

| The table shows | So |
|---|---|
| A tail of slow machines, which can be foreseen | Move listeners off them, and keep them off |
| Threads that wait while cores idle | Do not let one stalled thread hold up its listeners |
| Slow receivers are sent more | Give each listener a budget |
| Servers that wait for one directory thread, and refuse while idle | Change how joins are coordinated, before making a join cheaper |
| A registry whose overload makes more load | Make its work grow with hand-offs alone |
| Busy hubs and compilers | Give each less to do, after the above |
