# A server that comes back empty

[The first real runs of the roll call](../measurements/failover-on-real-processes.md) were worse than 0.1.0's at three frames a datagram, most of all after the last fault, a kill.
We blamed the burst: a fifth more listeners, with their catch-up, their claims and their new standbys. That guess was wrong.

## The cause

Each server wrote down, ten times a second, its listeners, step, load and longest wait. These are the listeners of `six-udp-3`, in one real run:

| When | Listeners of each server |
|---|---|
| At first | 7,500 each |
| 4 s after one was deaf | 9,000 on five; none |
| 10 s after another had vanished | 11,100 on four; 600; none |
| 3 s after the kill | **13,800** on three; 3,300; none |

A server that came back stayed empty. Its neighbours were over 70% busy, and [a busy server](reserve.md#wrong-guesses) neither moved listeners nor dealt standbys again. So the survivors had 84% more, not 20%.
The simulation shows the same at a tenth of the listeners, with `datagram_cost_us = 56`. That is about 80% load before the faults.

## Three attempts

Simulated in that way, one seed. Gaps are in ms: paused, deaf, vanished, killed.

| Change, by itself | One frame | Three frames | Frames a datagram | Kept |
|---|---|---|---|---|
| None | 67, 56, 54, **87** | 109, 83, 119, **187** | 1.06; 3.24 | |
| A. A busy server hands listeners and standbys to one that has time | 69, 56, 49, 72 | 109, 83, 119, 124 | 0.99; 2.99 | yes |
| B. A lost server's listeners go to the front of the queue | 61, 56, 54, 69 | 111, 87, 105, 155 | 1.06; 3.27 | yes |
| C. The bundle rises at the alarm, if the load that is coming will not fit | 67, 56, 81, 79 | 109, 98, 140, 140 | 1.23; 3.51 | no |
| A and B | 62, 56, 49, 69 | 111, 87, 103, 116 | 0.99; 2.99 | |
| A, B and C | 62, 56, 63, 69 | 111, 89, 120, 120 | 1.25; 3.27 | |

C buys its time with latency, and the larger bundle is part of the next fault's gap.
A moves listeners whom no fault touched, so a server does it only when what it would inherit would take it over 87% of its core. That is from 73% in a cell of six, and from 83% in a cell of 40.
The old rule had asked the wrong server: most of a move is the taker's work, so it is the taker that must have time.

## What else the traces showed

| Seen | Cause | Change |
|---|---|---|
| Simulated: a server woke from a pause, went from three frames to six, and then shed frames for 450 ms | It judged six frames by the load that it had measured at three | `Pace` restates its load when the step changes. `NearCapacityTest` had lost a frame, and loses none |
| Simulated and real: a full core stayed at three frames, 30 to 39 ms behind | Only a wait of 40 ms raised the step | On a full core, 20 ms do |
| Real: 0.8 s after going deaf, a server worked for 17 to 145 ms in one turn. In one run its neighbours then waited 174 ms, and 50,011 frames were lost | We think that it lost its peers one by one, and sent its listeners to shake hands with those that were left, in the midst of their claims | A server with no feed counts as busy. Not measured by itself |

## Admission ran past its bound

`cpu-overload-small` failed in rehearsal. The load shows a listener some 360 ms after it is seated, and a waiting crowd comes in at once whenever the core has a quick second.
So the server ended at 90 to 100%, and its frames are too large for a bundle to help. Real runs, three at once on separate cores:

| Admission | Load once full, roughly | Delivered (limit 99%) |
|---|---|---|
| Up to 80% | 90 to 97% | **98.0, 94.0, 98.4%;** in the rehearsal **97.3, 97.3,** 99.4% |
| And the load is scaled by the listeners who do not show in it yet | 85 to 95% | **93.7,** 100, 99.3% |
| And up to 73% (kept) | 75 to 85% | 100, 100, 100% |

Both apply to the load at the largest bundle that loses no frame. So they change little for frames of the usual size, which have seven and eight to a datagram in hand.

## The other real runs

These were for tracing and rehearsal, and none counts. The first six end 4 s after the kill. Seven were on a host that took some or much of the cores' time, and show mostly that.

| Build | Mode | Withheld | Clients' lag, ms | Gaps, ms | Frames lost |
|---|---|---|---|---|---|
| Before | UDP 3 | 0.3 s | 24 | 128, 99, 131, 158 | 0 |
| An early A, and B | UDP 3 | 8 s | 153 | 152, 101, 129, 412 | 85,531 |
| Before | UDP 1 | 59 s | 106 | 104, 128, 124, 223 | 5 |
| An early A, and B | UDP 1 | 22 s | 36 | 70, 62, 69, 81 | 0 |
| The same | AF_XDP 3 | 154 s | 888: void | 969, 4,180, 2,060, 1,136 | 3,797,196 |
| B | UDP 3 | 92 s | 203: void | 283, 291, 442, 341 | 83,956 |
| 0.1.0 | UDP 3 | 0.3% | 123 | 157, 109, 163, 287 | 0 |
| A, B and the two changes to the step | UDP 3 | 0% | 191 | 230, 99, 125, 113 | 0 |
| 0.1.0 | AF_XDP 3 | 0.1% | 33 | 149, 141, 158, 189 | 0 |
| A, B and the two changes to the step | AF_XDP 3 | 0.2% | 552: void | 539, 107, 153, 147 | 238,945 |
| A later build, with [the spare](spare.md) | AF_XDP 3 | 0% | 68 | 159, 417, 221, 189 | 50,011 |
| The same | UDP 3 | 11% | 166 | 296, 353, 389, 277 | 171,897 |
| The same | AF_XDP 1 | 5% | 92 | 110, 145, 80, 80 | 0 |

We did not find why the clients lagged in the rehearsal, on a quiet host.
