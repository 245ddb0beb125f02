# A queue may drain by itself

## The problem

[Thinning by listener](a-slow-link-gets-less.md) left 739,000 frames out in [a full cell](../measurements/first-runs-of-the-meeting.md#what-got-worse) with no limited link. The hosts' records show why.

| Where the frames were missed | What happened just before | Frames |
|---|---|---|
| One listeners' host, from 45 to 61 s | Up to 4.9 cores stolen, and datagrams up to 352 ms late | 245,000 |
| Another, from 100 to 103 s | In second 99, datagrams were up to 212 ms late | 178,000 |
| Three more | Seconds with 89 to 201 ms | 93,000 |
| The listeners of one voice host, at 110 and 111 s | In second 109, its datagrams left up to 185 ms late | About 45,000 |

The second and the fourth were booked to the death of a server and the loss of a machine, which only happened to follow them. Failover lost nothing.

A host that is held up has a real queue, which grows for 200 ms just as that of a full link does. No rule can tell the two apart by then. The controller cut at once, by up to a half, and then probed its way back for 3 s.
So one hiccup, in which no frame would have expired, cost each listener about 24 frames. Its tests had only clean stalls, after which all datagrams come at once.

`SlowHost` is a thread that forwards in turn at 30% load, on a core that stalls. It gave the same losses in the simulation at the first try.

## The rule

What costs no frame is done early, and what costs frames is done late and undone early.

| State | Entered when | The listener gets |
|---|---|---|
| Slow | Two reports, 40 ms apart, show a queue well beyond the link's jitter | Every frame, six to a datagram, and no repairs or copies. It is told to be patient |
| Thinned | The queue has lasted 400 ms, and is 230 ms beyond the jitter or loses 15% of the frames. At once, if most of the server's listeners have a queue and no standby can help | Less than the link carries, as before |
| On trial | Its first queue has drained | Every frame. A second queue thins it at once, and it then probes its way back as before |
| Clear | A queue drains briskly while every frame is sent, or after two calm rounds | Everything |

The SDK no longer doubles the queue that it reports while it loses datagrams. Loss in a short queue shows in its report of frames played and lost, which released apps send too. The guesses at doubled reports and new routes are gone.

## What it gains

Simulated. A quarter of 200 listeners are behind the host for 40 s. Each entry is the frames that the worst of them missed, of 2,000, on seeds 1 and 2.

| The host | Before | After |
|---|---|---|
| Host 17 of the trace | 137, 114 | 0, 0 |
| Host 21 | 64, 118 | 0, 0 |
| All but stops for 240 ms, 8 times | 543, 491 | 0, 0 |
| For 340 ms | 566, 543 | 0, 0 |
| For 580 ms, so that frames expire | 664, 693 | 118, 101 |

A link that is really full pays a little. A third of 300 listeners share it.

| The link | Played before | After | Longest gap before, ms | After |
|---|---|---|---|---|
| 70% for 2 s, queue of 1 s | 90 to 92% | 87 to 93% | 170 to 180 | 182 to 388 |
| Stays at 70%, queue of 1 s | 68 to 70% | 67 to 68% | 211 to 233 | 182 to 388 |
| Stays at 70%, queue of 200 ms | 68 to 69% | 67 to 68% | 475 to 488 | 702 to 957 |
| 40% for 2 s, queue of 1 s | 64% | 73 to 74% | 3,097 to 3,197 | 3,045 to 3,142 |

Phones whose way gets 100 ms longer, with jitter and loss, played 82 to 86%, and the worst 21%. Now they play 96%, and the worst 89 to 94%. With a released app's doubling it is 90 to 95%, and 42 to 51%.

Phones that lose 30% in bursts played 99.5 to 99.9%, before and after, when they were a third of each server's listeners. On a seed that seemed to put most of them on one server they played 78%: once half are losing, repairs count as filling a shared link. That is not fixed.

On the last build and seeds 101 and 102, a link that stays at 70% behind a queue of 1 s played 61 and 66%. A dip to 10% was over 1.25 times for 1.0 to 1.2 s behind that queue, and for 2.6 s behind one of 200 ms. A link at 70% with a queue of 20 ms stays over it, as before.

## What was tried

- **Waiting until frames expire,** at 300 ms, gave a link at 70% gaps of 720 ms and only 61 to 65%. At 200 ms, host 17 still lost frames on two seeds of three.
- **Giving the whole cell's queue time too** cost `network-overload` gaps of 670 to 860 ms, against a limit of 500. So that case keeps the early cut.
- **Ending the thinning only if the queue drained faster than thinning explains** left a mistake costing 73 to 92 frames. The trial made that 23 to 43, and is simpler.
- **Without the report of loss,** a queue of 200 ms was never thinned. It was taken for a longer way, repairs began again, and the link was over 1.25 times for 2 s.

## On real processes

1,500 listeners on two servers, on three cores of a busy machine. Every 4 s the listeners' process was all but stopped for 230 ms. One run each: the servers left out 69,556 frames before, and 948 after.
There the whole cell is behind one host, which is the case that still gets no time.

A full cell on machines that lost 18% of their time still counted 719,000 frames. One listeners' host fell up to 908 ms behind, and its listeners missed 961,000. Before the rejoin, those of each other host missed 10,000 to 25,000.
