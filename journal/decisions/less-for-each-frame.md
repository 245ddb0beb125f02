# Less work for each frame

## The problem

At full size the voice servers took 275 cores, where a bare loop of `sendmmsg` needs 113. Hubs took 52, and compilers 24 a minute into the show. The aim was 170, or 0.62 of the cost.

**The aim is missed.** On one machine a server now costs 0.90 of what it did. There the bare loop alone is 0.61 of the old cost, against 0.41 at full size.

## Measuring one server of the final

The benchmark had no cell, and the hub's cost depends on one. `--neighbours 38` adds servers of one seat, which share a process.
Whole nodes took 1.5 cores and starved the rest, so they are bare voice servers that read their sockets every 9 ms and send each other nothing.

```sh
./stagecast bench fanout --crowd --listeners 5000 --standbys --frames-per-datagram 3 --threads 4 --neighbours 38 --server-cpus 0-3 -J-XX:ActiveProcessorCount=4
```

Three runs each, alternately, on a quiet 32-core machine that ran three other benchmarks beside it. "After" includes the cheaper lists of [slow machines](slow-machines.md), and not the later change to slow links.

| | Before | After |
|---|---|---|
| The whole server, cores | 0.87, 0.81, 0.86 | 0.80, 0.77, 0.75 |
| Less the bare loop's 0.52 (83,000 datagrams at 6.2 µs) | 0.35, 0.29, 0.34 | 0.28, 0.25, 0.23 |
| The hub's thread | 0.165, 0.150, 0.163 | 0.128, 0.120, 0.113 |
| Wake-ups a second, hub and shards | 5,400 to 5,500 | 2,100 to 2,200 |
| Latency at p99, ms | 46.8, 45.6, 45.3 | 46.8, 46.1, 45.6 |

A thread's time now includes [the turns that it runs for others](helping-a-stalled-thread.md).

## Where the time went

One profile of each, on a busy machine, in thousandths of a core. The second was taken before the spares were cached.

| | Before | After |
|---|---|---|
| The kernel's sending: audio, and about 50 for pongs and peers | 507 | 497 |
| Sleeping, and waking others | 126 | 76 |
| Pings at the hub: the spare, its voucher, a look for a better standby | 28 | 27 |
| Reading and opening datagrams | 54 | 60 |
| Tagging and copying audio | 18 | 27 |
| The hub's round of the seats, and its standby lists | 15 | 10 |
| Compilers, the collector, the watcher of priorities | 36 | 42 |
| The rest | 62 | 48 |
| In all | 846 | 787 |

No part stands out. A listener and its standby ping 0.67 times a second, and with their wake-ups and pongs those cost about a fifth of the server.

## What each change gains by itself

Settings ran side by side on different cores, and runs of one differed by up to 0.16 cores. So wake-ups and compile times are the figures to trust. Three runs each, unless it says otherwise.

| Change | Without | With | Cost |
|---|---|---|---|
| A full shard gathers requests for 10 ms, not 2 | 2,540 wake-ups of shards; 0.76, 0.76, 0.78 cores | 1,210; 0.70, 0.71, 0.73 | On a full shard a request waits up to 8 ms longer |
| A thread with mail for one sleeping sibling runs that turn itself | 3,450 wake-ups; 0.73, 0.66, 0.77 cores | 2,450; 0.77, 0.74, 0.61 | No gain in CPU showed. Kept, since each wake-up is a chance to meet a stopped core |
| Less inlining (`compiler.args`) | The compilers took 11.5 to 12.1 s in a server's first minute | 6.8 to 7.1 s | None that showed: see below |
| Seats are fetched before their round | 25 thousandths, with the machine at its busiest | 6, in one profile at a calmer time | Not shown beyond that |
| Spares are cached, and even shares are not searched | 13 and 6 thousandths in the first profile | Not measured by itself | |

With all changes, a cold server took 697, 472 and 520 µs for a join, against 797, 640 and 845, which includes the door's own changes.
A broker took 4.6, 5.1 and 4.6 µs for a frame against 4.8, 5.5 and 4.7, and a bridge 3.4, 3.4 and 3.3 against 3.4, 3.2 and 3.4.
In the quarter minute after the last join the compilers still took 0.02 cores, before and after. So the gain that was measured is in the rush.

## Tried, and left out

| Option | Result |
|---|---|
| The quick compiler alone | It compiles for 2 s and not 12, but the server takes 0.81, 0.82, 0.83 cores |
| Still less inlining (50, 500, 4) | 6.0 s. One second more was not worth the risk to other roles |
| Two shards; one thread | 0.72, 0.70, 0.68 cores; 0.66, 0.63, 0.62. One thread is the cheapest, but has nobody to help it and no room for a lost machine's listeners |
| The hub gathers for 2 ms too ([patch](less-for-each-frame.patch)) | 740 wake-ups for 940, in one run: under 1% of the server, for up to 2 ms on every frame. As it stands it also keeps bridges from gathering |

We had thought that a bundle's timer was a third wake-up on a frame's way. It is not: a bundle leaves when its last frame comes, and the timer only guards against a late one. It does cost each shard 50 wake-ups a second.

## What stands in the way

- **Two thirds is the kernel's sending,** which only fewer datagrams or [AF_XDP](af-xdp-by-default.md) can cut. Drills on many hosts send through loopback, so they cannot use it.
- **Pings.** Released apps send them every 3 s to both servers. A shard could answer without the hub only if it made the spare's voucher, which lasts 10 to 20 s. We estimate 3% for that.
- **Peers.** Each pair of servers has two links, and both ends ping each. With the reports that is 1,950 datagrams a second, and most of the hub's 1,000 wake-ups. We estimate 2% for one ping a pair.
- **The shards' two timers** could share the frame's wake-up, for an estimated 2 or 3%.
