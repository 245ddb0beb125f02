# A rig that no single thread can hold up

## The problem

Runs on many machines were void, or failed for the rig's sake. All that a voice host sent passed one thread of the rig, and all that it received another, so [the servers' helping](helping-a-stalled-thread.md) ended there.
Each listener also depended on its host's unpacker and on one thread of clients. A listeners' host fell 254 ms behind while one or two of its cores idled.

And in a rejoin, nearly empty voice hosts were sent 120,000 to 140,000 datagrams a second. Their one unpacker ran 0.7 to 0.8 s in each second and waited for the rest, so datagrams reached the servers 0.5 to 1.1 s late. No network card has such a queue.

## What changed

| Change | Why |
|---|---|
| A host's threads of clients and of trunks take each other's overdue turns | It is the servers' mechanism, and keeps each listener's datagrams in order |
| A host without listeners unpacks on up to four threads, from one socket | Capacity, and a thread that stops in its turn holds up one trunk |
| It has a spare packer, which works while the first is 8 ms behind | Two that shared the work would send twice the packets |
| Servers' datagrams go to one socket for each core | Eight senders contended for one: 98 thousandths of a core went on queueing, and now about 40. Choosing the socket takes back 30 |
| The young generation has 1,280 MiB, not 256 | A collection waits for a stopped thread, and then stops all. There is one in 6 s, and the longest took 43 ms, in a rejoin |

The servers send and receive what they did. The judge, the watchdog and the limit on lag are unchanged. The spares can swap two trunks, as a network may.

## What it gains

Three drill hosts on their own cores of a quiet 32-core machine, with two servers and 10,000 listeners. For 14 s, `ptrace` stopped each thread of clients and trunks for 30% of the time, in stalls of 25 ms on average and 120 at most.
That is harsher than a hypervisor in one way: it stops a thread at any instruction, where we expect most real stalls to fall on a wake-up. Three runs each, alternately.

| While threads are stopped | Before | With all but the spares |
|---|---|---|
| Worst gap on a clean link, ms | 401, 400, 425 | 250, 251, 282 |
| The same in the median second | 259, 274, 256 | 197, 201, 189 |
| Latency at p99 in the median second, ms | 185, 202, 185 | 130, 130, 135 |
| Worst lag of the clients, ms (void over 200) | 264, 198, 236 | 204, 147, 159 |

| With none stopped | Before | After |
|---|---|---|
| The clients' lag in the median second, ms | 12, 11, 13 | 4, 5, 4 |
| The rig on the voice host, thousandths of a core | 429, 382, 443 | 397, 418, 414 |
| The voice servers, with [their own savings](fewer-wake-ups.md) | 1,263, 1,137, 1,335 | 1,141, 1,189, 1,175 |
| The listeners' host | 1,791, 1,631, 1,852 | 1,676, 1,854, 1,793 |
| Worst lag in a rejoin, ms | 34, 32, 28 | 39, 58, 46 |

So the rig is steadier, and **no cheaper**. The larger collections cost a little in a rejoin.
Helping alone, in one run each on a busy machine, took the worst gap from 412 to 239 ms and left the worst lag at 212, against 219. That led us to the collector.
The spares had one run on a busy machine. While threads were stopped, the worst delay of trunks to the voice host was 4 ms in the median second, against 40 without them. Their capacity in a stampede was not measured.

## What stands in the way

- A thread of clients is in its turn for a quarter of the time, and a stall there still stops its 1,700 listeners.
- A listener costs 9 to 10 µs a datagram. Its ciphers are a sixth, sleeping a twelfth, and most of the rest is waiting for memory, [as before](trunks.md#what-a-listener-still-costs). Sharing one decryption among listeners would make the clients less real.
- Loopback's receiving takes 0.35 cores of a voice host inside the servers' threads, and reading it back takes 0.2. A packet ring on a dummy device would avoid both, by our estimate. It needs root and routes on every host, and was not built.

## On real machines

In the next run of one cell, trunks reached the voice hosts at most 74 to 287 ms late in the rejoin, where the worst hosts had seen 500 to 1,100. The rejoin was no quicker: 7.3 s, with the servers' own threads short of cores.
The rig took 12.3 cores of the voice hosts, since the spares wake too.

**That run was still void.** Two listeners' hosts lost over four of their eight cores for many seconds. One had 2.7 cores of work for its clients and under one core idle, and fell 813 ms behind. Its listeners then sent up to ten times their usual datagrams.
Helping cannot mend a lack of cores. Such machines need fewer listeners each, or a cheaper listener.

## Looking less often

After that run, a crowd's threads look for work every 3 ms instead of every millisecond. Three runs each, alternately, as above. The machine's own host was busy in the first two pairs.

| | Every millisecond | Every 3 ms |
|---|---|---|
| The clients' threads, thousandths of a core | 1,990, 1,968, 1,570 | 1,695, 1,721, 1,317 |
| Latency at p99 in the median second, ms | 67, 65, 63 | 65, 67, 63 |
| Worst gap on a clean link, ms | 96, 80, 79 | 88, 83, 84 |

That is a seventh less, and twice what the profile gave to sleeping, so we take it that a longer turn also finds more in the cache. Speakers on the `speakers` host still look every millisecond.
