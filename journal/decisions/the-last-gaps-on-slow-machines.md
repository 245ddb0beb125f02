# The last gaps on slow machines

## The problem

A full cell on machines that lost 18% of their time gave gaps of 386 to 453 ms on clean links, with no fault. `slow-machines.toml` missed 250 ms on about half of its seeds.

A smaller case shows the same in a tenth of the time: four full servers, so that nobody can be moved, of which one replays host 64 or 74, the trace's two worst. We printed the last datagrams of each listener with a long gap.

| What the listener saw | Why no cover came in time |
|---|---|
| Silence from a server that had said that it was busy | It then waits 390 ms. The roll call sees nothing if only a send, or the host's way out, has stalled |
| A later datagram, with a hole before it | It asked the stalled server for the repair, again and again. And one overtaken datagram makes its link count as lossy for a minute, which also means 390 ms |
| Old datagrams and old repairs | Each renewed the server's promise |
| Cover that began a frame or two too late | The hole was asked of the server |

In each case a healthy standby had the frames, and was not asked.

## The rule

A listener within 70 ms of its standby that has played nothing for 170 ms, less a round trip, asks the standby once for all that follows its mark. That is `CatchUp`. It is the protocol's `Resend`, so it starts no cover and no trial.
It does not ask if its server is nearly full, or has been busy for a second. A server that alone is late no longer says that it is nearly full.

The standby's budget had refused up to 3,700 such repairs in a run, since only a request for cover could show that a listener hears. A repair's mark now does too.

## What it gains

The longest gap of a settled listener, in ms. Seeds 4 to 6 were not tuned to.

| | Host 64 | Host 74 |
|---|---|---|
| Before, seeds 1 to 3 | 343, 254, 349 | 298, 294, 277 |
| With no exception for a full cell, seeds 4 to 6 | 189, 193, 233 | 183, 187, 184 |
| Not if the server says that it is nearly full, seeds 4 and 5 | 277, 251 | 216, 287 |
| As it is now, seeds 4 and 5 | 218, **381** | 222, 206 |

Released apps gain nothing from this.

`slow-machines.toml`, as the settled gap, the most concealed and the standbys' share. The limits are 250, 350 and 3%, so **four seeds of six still miss one**. Seeds 201 and 202 are new.

| Seed | 1 | 13 | 103 | 104 | 201 | 202 |
|---|---|---|---|---|---|---|
| Before | 210, 255, 2.7% | 393, 650, 4.3% | 310, 343, 3.9% | 281, 398, 6.3% | | |
| After | 236, 270, 2.7% | **269**, 335, **3.9%** | 232, 249, **3.9%** | **315**, 302, **6.1%** | 183, 145, 0.8% | 188, **437**, 0.7% |

Both gaps over 250 ms came as the busiest server died. Such a server says that it is nearly full, so its listeners probably did not ask.

## On real machines

A second full cell had this rule, and 21 to 25% of the voice hosts' time stolen. With no fault, half of the listeners' hosts had a longest gap of 221 ms or less. But **gaps of 360 to 425 ms remained** at six moments, each on one slow voice host.
In most of them that host's incoming datagrams rose, from about 12,000 a second to between 50,000 and 113,000, and its shards' time rose with them, by up to 90%. By the counters, repairs and joins explain under half of what came beyond the routine pings. We take the rest for news of queues.

Every listener reports each change of 25 ms, so a host that stalls is sent several pings by each of its listeners. A server whose lateness is over 40 ms now asks only its sample, and those who have shown a queue.
In the simulation, a stall of 90 ms then draws 308 datagrams from 300 listeners, where it drew 794. This has not run on real machines. It does not help in a machine's first bad seconds, and a full link behind a slow server is found later.

**In that cell's rejoin, four hosts with no weight took next to no joins,** with 3 to 7 cores idle, while the other sixteen were saturated and refused 21,591. So weights now count for less as the cell's mean wait for a join rises, and for nothing from 200 ms.
A slow server's own queue still lowers its offer. With one of four servers at no weight, a simulated rush of 1,200 took 6.9 s where it took 8.5, and that server took 346 joins where it took 89. This has not run on real machines either.

## What failed

- **Mending each case by itself** took five changes: overtaking is no loss, a cap on the wait, no busy flag while standbys have time, a mark in every request for cover, and holes asked of the standby. Together they gave 246 to 335 ms, and ten times the covers.
- **No larger bundles for a wait that stolen time caused** gave 236 to 315 ms if it took 70% load to raise them, and 210 to 328 if nothing did. The worst listener then lost up to 2.5%, because those hosts are really short of CPU.
- **Asking in a full cell too** cost servers that were a third over their capacity 11% of the frames, and doubled the moves behind a link that drops 40%. Going by the listener's share of loss did not help, since thinned datagrams hide it.

## Two more faults of the standby's budget

**A link that stayed at 45% behind a deep queue played 1%.** The server, the standby and the spare each sent their least, a quarter of the stream, so the queue never drained. A standby now stops a cover that was in vain while a crowd's frames expire, and such a link plays about 28%.
Stopping it on any link that seems full doubled the moves behind a link that only drops, because listeners then dial the spare, whose budget is fresh.

**Cover won trials by chance on a link that drops,** each time that the servers tried smaller bundles again: 25 to 33 moves, against a limit of 21. A standby now marks its cover as poor once a quarter of its own listeners are strained, where it took two thirds. That gave 12 to 20.

## What stands in the way

- **Standbys still send over 3% on some seeds.** A machine like host 64 is absent 25 times in 36 s, and each absence is covered for about half a second. Seed 104 has four such machines of ten, and the other six fill their seats, so 800 listeners stay on a slow one.
  Since the SDK now helps itself, the roll call could wait longer. That would lengthen the gaps of released apps, and was not tried.
- **After the rejoin of that full cell, a few listeners had gaps of 1.2 to 1.5 s.** All were on the five hosts that had been nearly empty, because they were slow or had restarted. The other servers' seats were still held by the old sessions, so these five got 120,000 to 140,000 datagrams a second, against 55,000.
  The rig's one thread for incoming trunks was saturated there, and held datagrams for 500 to 1,100 ms. A clock that is read through such a way makes every frame look too old. In the simulation such listeners move within 220 ms, unless nearly all of their servers are like that.
- **Nobody asks if the server is nearly full.** Emptying the slow servers fills the others, so in a harsh cell that is the usual case. Asking there after 230 ms still cost servers that were a third over their capacity 4% of the frames. After 290 ms it cost nothing, but cannot meet 250 ms, so it was left out.
- **A listeners' host that falls 500 ms behind stays there for 5 s.** Two did, with over 4 of 8 cores stolen and under one idle, and their gaps of 4 s are the length of that lag. Their listeners' requests rose fivefold, and cover raised what they were sent from 200,000 datagrams a second to 330,000.
  The SDK cannot tell its own device's lag from its server's until the standby's audio is late too. It could go by how late its own timers fire, and ask nobody meanwhile. That was not built.
- **Browsers are not moved off a slow server.**
