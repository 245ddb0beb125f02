# The send path

A voice server's bill is one datagram for each listener. The current figures are in [docs/performance.md](../../docs/performance.md); the targets for AF_XDP are missed, and those for UDP are met in some rounds only. This is why.

## The profile and the floor

With ordinary UDP at one frame a datagram, 88.5% of the server's samples are in the kernel and 9% in compiled Java. The kernel's profile is flat: the largest symbols are
`_raw_spin_unlock_irqrestore` (7.4%), `__udp_enqueue_schedule_skb` (5.9%), `__skb_defer_free_flush` (4.0%) and the socket look-up (6%), and all four are the *receiver's* work, which loopback runs on the sender's core.
With AF_XDP and 3 frames the kernel still has 81%.

So the floor is a loop that only sends. Each way below sent 130 bytes to 2,000 sockets across a veth pair, from Java, with no encryption and no protocol, in three alternating runs of a second. Every datagram arrived.
The trial is in commit 8b9d8e8.

| Way | CPU µs a datagram | Verdict |
|---|---|---|
| `DatagramChannel.send` | 7.85, 7.96, 8.47 | |
| `sendmmsg` | 7.71, 7.16, 7.02 | the default: needs no privilege |
| the same, with the kernel choosing IP ids | 7.57, 7.01, 8.55 | no difference that shows |
| a connected socket for each listener | 8.73, 8.75, 7.43 | no cheaper, and a file for each listener |
| io_uring, 50 `SENDMSG`s a call | 6.69, 7.09, 8.12 | the same work in the kernel, so the same cost |
| AF_PACKET, bypassing the queueing layer | 4.90, 5.36, 4.79 | needs the same privilege and code as AF_XDP, and loses to it |
| AF_XDP, copy mode | 4.05, 3.95, 4.43 | kept, as an option |

Mumble cost 9.1 to 11.3 µs on veth that hour, so even this bare AF_XDP loop is only 2.2 to 2.8 times as cheap, or 6.6 to 8.4 times at 3 frames. The real server costs 6.3 µs a datagram at one frame and 7.5 at three.
I have not accounted for all of the difference. Its parts are listeners that wait in epoll, which the bare loop's receiver does not; a tag for each listener; seats that have left the cache; and two pings
every 3 s for each listener, counting the standby. The send-only run has no receivers and no pings, and costs 2.7 µs.

## A second look, with cores of our own

With AF_XDP at one frame a datagram, 81% of the samples were in the kernel and 16% in compiled Java. 60% were under the veth's receive interrupt, which is the listener's side. After the first attempt below it is 88% and 10%.
So the floor for this path with these listeners is about 5.3 of the 6.1 µs that it then cost, against Mumble's 9 to 11: **twice as cheap is about what a server that did no work of its own would reach,** and so is six times with bundling.
What is left of ours is flat: the tag 1.3%, headers and checksums 2%, pings about 3%, the collector's and compilers' threads 1.4%. Single runs, in which the machine moves a figure by 10% or more:

| Attempt | Before | After | Verdict |
|---|---|---|---|
| A wave keeps its sessions, tags and addresses in arrays (673f67a) | `FanOut.send` 6.4% of the profile; send-only 2.47 µs | 0.8%; 2.04 µs | kept. The later run also had a longer warm-up |
| No local route in the listeners' namespace | `fib_validate_source` 2.2% | | kept. It was the benchmark's own, and Mumble's namespace never had it |
| Datagrams gather for 1 ms at a loop that is often woken (b72de26), 3 frames | 2.09, 2.60 µs | 2.17, 2.01 µs | reverted |
| No garbage from frames or their encryption | the collector's workers had 4.4% in one run at 3 frames | under 0.3% in four | kept; see [the frame path](frame-path.md) |

The third was my wrong guess. `finish_task_switch` had 4.2% of a profile of the process, and nothing in a profile of its core: the profiler was timing its own work at each switch. It may still help a broker with many speakers; that was not tried.
The alternating runs against `baseline` do not show these gains above the noise on AF_XDP, and with 12,000 listeners the new code was 10 to 14% dearer, for a cause not found.

**The peer's listeners matter.** Our first figures for Mumble came from a C load generator with connected sockets, for which the kernel skips a route look-up. With it Mumble cost 8.68 µs on loopback and 10.03 on veth; with the benchmark's own
listeners, 7.9 to 9.4 and 9.1 to 11.3. Any difference is inside the noise, but the comparison can now be repeated from this repository.
**So does the day.** Three rounds at 52adff2 gave 1.12, 1.16 and 1.00 times the loop's cost, and for AF_XDP 1.56 to 1.98 and 4.19 to 6.05 times as cheap as Mumble; one at c0c2d14 gave 1.17, 1.67 and 3.82.
Three at 6608c9a gave 1.15 to 1.29 times the loop, 3.00 to 3.55 for bundled UDP, and 1.65 to 1.97 and 4.47 to 4.99 for AF_XDP. The send path did not change between those and the published rounds.
**So does the load.** One round with 75,000 datagrams a second for everybody gave 1.19 times the loop's cost, and 1.07, 2.91, 1.72 and 4.48 times as cheap as Mumble (UDP 1 and 3, AF_XDP 1 and 3; send-only 2.93).
There Mumble was up to 0.8 full and we were about half idle, so the published rounds give each server about three quarters of a core.

## Whether pings are the rest

We suspected that listeners' and standbys' pings, which arrive through the ordinary socket, were much of what AF_XDP still costs. A profile of the voice thread, with call stacks and standbys on, says that they are not:

| Share of the thread's samples | 2,500 listeners, 1 frame | 6,000 listeners, 3 frames |
|---|---|---|
| In the system call that sends | 87% | 81% |
| of which the receiver's side | 65% | 61% |
| Headers, checksums and the route's look-up | 3.5% | 4.3% |
| Tags | 1.5% | 1.4% |
| Reading, opening and answering all that arrives, and sleeping between | 1.7% | 6.5% |

By count, the answers are another 1.3% and 4% of the datagrams sent. With no pings at all, the median ratios to Mumble would rise from 1.75 to about 1.8, and from 4.74 to about 5.3: short of 2 and 6. So nothing was built.
Where each listener has an address of its own, the third row is 8.5% (12,000 listeners), which we take to be cache misses in the table of routes. A flat table might save half of the difference, and was not tried.

12,000 listeners with standbys had failed only because their simulated clients had five cores. With 15 they held in six runs of six, three at 5772ebf and three at ac84fde. A seventh, under the profiler, got every frame but packed 3.12 to a datagram.

## Other attempts

- **No IP id.** `__ip_select_ident` had 2.6% of the profile. With `IP_PMTUDISC_PROBE` a datagram is never fragmented and needs no id. The trial above cannot resolve so small a gain. It stays, and assumes what QUIC does: a path carries 1,280 bytes.
- **Fetching a wave's addresses first.** `FanOut.send` had 4 to 7%, which I take to be three dependent cache misses for each seat. A short first loop lets them overlap. Its gain was not measured apart.
- **Not waking the listeners.** See [real threads and sockets](real-threads-and-sockets.md).
- **Not tried:** zero-copy AF_XDP, which veth lacks; and fewer pings, which would lengthen the lease and so P9.

Encrypting once for a room is weighed in [cryptography](cryptography.md).

## A regression that was not there

Three alternating runs showed send-only 9 to 11% dearer than at `baseline`, each time. I blamed the flags that stop the compiler betting on branches. Six runs of each commit, with the bets and without, gave medians of
1.90 and 1.84 µs at `baseline`, and 1.71 and 1.73 at 3baf0db. So the flags cost nothing here, and the commits had changed places. Three runs that agree can still be the machine.

## AF_XDP in production

Frames need a next hop. Copying the routing table and matching prefixes would get policy routing and source selection wrong, so the server asks the kernel for each destination over netlink, and caches the answer.
The kernel confirms only the neighbours that it sends to itself, so once a second one datagram for each goes through the ordinary socket, as does everything that AF_XDP cannot carry.
A wrong checksum fails silently, so the test's judge is a second network namespace: every length from 1 to 1,232 bytes must come back, over IPv4 and IPv6, on the link and behind a gateway.

## Threads

Fan-out logic stays on one thread, and only the kernel's work is spread. The voice thread copies each datagram into the ring of one sender, chosen by address, so order holds for each listener.
When a ring is full the voice thread waits rather than drops: a drop there would hit heartbeats and handshakes too, and waiting is what it would do if it sent by itself.
One or two datagrams for an idle sender are sent directly, so a quiet server wakes nobody. Four cores held 9,500 listeners at 7.2 µs a delivery. One held 2,700 at 7.3 and, a minute later, 3,000 at 6.3,
so the machine varies by more than the hand-over costs, and 10,500 did not hold there. On an idle machine it did, five times in six, while one core held 3,000 twice in five. Earlier runs, on cores that other work was using, did not hold or timed out.

## The collector

A server on two cores played to 1,500 listeners while 4,000 more joined, one run each. The pauses are the three longest that `-Xlog:safepoint` reported, with the time to reach the safepoint.

| Collector | Pauses, ms | The 4,000 joined in | CPU µs a delivery |
|---|---|---|---|
| ZGC | 6.1, 1.2, 0.3 | 3.8 s | 13.9 |
| G1, asked for 5 ms, with huge pages | 19.6, 16.3, 11.5 | 3.5 s | 13.0 |

G1 is a little cheaper and breaks the limit of 10 ms, so nodes run ZGC. On cores that other work was fighting for, ZGC's own pauses stayed at 0.1 ms, but reaching one took up to 77 ms; Serial paused for 38 ms there.
The nodes of `stagecast up` use Serial and the first compiler only, to start quickly and stay small. An ahead-of-time cache (`-XX:AOTCache`) had seven of them ready on two cores in 9.0 and 10.8 s, against 14.4 and 13.8 s
beside it. Training and writing its 66 MB took 19 s, which every fresh build would pay before its first demo, so it is not used. [A cheaper cache](start-up.md) came later.
