# A full network must empty again

On real machines a cell of 200,000 held through every server fault and never came back from a rejoin: about 150,000 heard,
and the rest stayed out for as long as the run lasted. Two rounds of backing off changed nothing.

## Why we could not see it

Our simulated bottleneck dropped datagrams and never delayed them. The real one queued them, and the clue was in every
failed report: latency pinned at 300 to 340 ms, just under the age at which frames are dropped. With a queue longer than a
frame's life, audio *arrives* and none of it is in time. Every defence that we had built waited for loss. The server
learned of trouble from requests for repair, and a listener with no playable frame has nothing to repair.

`Bottleneck` in the tests is now a queue, 800 ms deep, limited in datagrams or in bytes. It reproduced the failure at once, and
worse than the machines had: **with 40% more network than the audio needs, a rejoin left everybody silent for 15 s or for good.**
A listener that heard nothing had its standby play too, pinged both servers and searched the doors, all on timers of 25 to
600 ms, against a round trip of 1.6 s. That is more traffic than its audio.

## What we tried

Simulation: 1,200 listeners on four servers at three frames a datagram, one seed, 20 s. Each cell gives the share played in the
last five seconds, or for a rejoin the first second in which nine tenths were played.

| | Datagrams, 90% of need | Datagrams, 60% | Bytes, 90% | Bytes, 60% | Rejoin, datagrams 140% | Rejoin, bytes 140% | Rejoin, 110% of either |
|---|---|---|---|---|---|---|---|
| Servers bundle up to six frames when listeners report a queue | 0 | 0 | 0 | 0 | 17 s | never | never |
| And listeners wait for answers, and covers are rationed | 100% | recovers at 19 s | 0 | 0 | 5 s | 4 s | 9 and 13 s |
| And bundles are thinned as a last resort | 100% | 44% and rising | 87% | 52% | 5 s | 4 s | 9 and 17 s |

The last row was taken just before e3238c8. The poll of 1862646 changed single cells by up to 15 points either way, and the rejoins at 110% to 9 and 13 s.

**We expected the first row to be the cure,** since it halves the datagrams. It cured only shallow queues. Requests for help filled
whatever it freed. The cure is the second row, and it is the old rule of every transport protocol: do not repeat a question
sooner than its answer could have come (`Jam`). Our timers were fixed because failover must be quick, and they still are until
late audio has proved that the path is slow. The first request for cover goes as early as ever, so a slow *server* is left as
quickly as before. Any audio in time, from any server, ends the waiting.

The third row is for a network that is short of bytes, where larger bundles save only headers. Leaving out one frame in six is
barely heard; sending all six too late is silence.

## How the server decides

- **One decision for the server, not for each listener.** A listener cannot tell a shared queue from its own radio, and on its own
  radio a larger bundle only lengthens each loss. The server acts when two thirds of its listeners agree, and the queue is not already falling. The price is that a
  jam which only a quarter share gets no larger bundles.
- **A report counts once every 3 s.** We first counted every ping, and then weighed each by the time since the last. Either way a
  quarter of the listeners could outvote the rest, because those in trouble all ping at once.
- **It learns a ceiling, and does not step down on a timer.** A timer would overrun the network every few seconds for as long as it is
  small. The ceiling rises as the cube of the time since the last overrun, so a false alarm at an idle server is soon forgotten.
- **Loss is reported in pings too.** A busy server is asked for no repairs, and those had been its only news of loss. It stopped at
  four frames for 8 s where six were needed.

## What did not help

- **Answering a refused cover with a beacon.** The listener took the beacon for an answer, and asked again 45 ms later. Silence lets it back off.
- **Stopping the audio to seats whose pings are overdue.** It was meant to shed the departed in a rejoin. No rejoin got quicker, because nobody is there to
  report the queue until the crowd is back.
- **On real sockets with little to spare,** we could show no gain: 2,400 listeners behind a shaped link of 140 Mbit/s, 15% over their need, rejoined in 9.1 s,
  and in 7.9 s before the change. Both runs were void for want of cores. With 170 Mbit/s it took 3.5 s.

## What it costs

At six frames audio is held for 100 ms, which misses the goal of 65 ms and keeps the promise of 250. A server's death then cost the worst listener
295, 330 and 460 ms on links of 20, 90 and 200 ms (`JamTest`). A network that stays at 60% of need behind a deep queue is still silent for
6 to 20 s or more before it settles, and a rejoin with only a tenth to spare takes 9 to 13 s. [Sizing](../../docs/sizing.md) therefore asks for half as much again.

## News of a queue stands in that queue

With [one controller](roll-call.md#one-controller), `network-overload` failed 7 of 50 seeds. The gaps all came in the first second. The queue grew by 1.1 ms each millisecond, and a report crossed it twice: as audio, and as a ping.
So the panel said 62 ms when it stood at 340, and what it said rose by only 20 to 40 ms a round. That is hardly faster than on a network with nine tenths of the need, so no rule on the reports' slope can tell the two apart.

The ping's own delay is fresh. The panel now takes how much longer a report took than the member's last calm one, if that is more than the report says. It counts no time from before the server was last late. Where only the way down is queued, reports are prompt anyway.

| The first 3.5 s, 18 seeds | Worst gap, median and most | Runs over 500 ms |
|---|---|---|
| Reports alone | 477, 531 ms | 3 |
| Their delay, against the last report that did not rise | 492, 590 | 6: a repeated ping moved the base |
| **Their delay, against the last calm report** | 343, 390 | 0 |
| The same, shedding one step less at a time | 340, 438 | 0 |

The newcomers had another cause. Two servers do not share a queue fairly: one shed three frames in four for ten seconds, while the other saw calm, stepped down to five frames and let 16 in.
A server stays full for as long as it has been, which was at most 3 s. After congestion it is now at most 12 s. The price is that newcomers wait that long after a long overload. The unfairness remains.

All 50 seeds then passed, with gaps of up to 422 ms.

We blamed this change when a server took its own pause for a full network. The trace showed otherwise: its two datagrams of catch-up had overtaken each other, and most of the panel reported that as loss. An overtaken datagram now takes its loss back.

## Shallow queues are still missed

The same scenario with a shorter queue, for 11.5 s. Each cell has the least and the most of six seeds' worst gaps, and each row is one change to the first.

| | Queue of 100 ms | 250 ms |
|---|---|---|
| Before | 1.3 to 4.3 s | 487 to 651 ms |
| Step down half as fast | 1.5 to 3.3 | 501 to 984 |
| Step down only below 20 ms of queue | 1.7 to 3.4 | 422 to 618 |
| Stagger the waves while shedding, and ask for repairs less and less often | 1.4 to 2.4 | 415 to 635 |
| Count a queue double while it loses frames, and ask less and less often | 1.1 to 1.4 | not run |
| **Count it double** | 1.1 to 3.0 | 524 to 767 |

Only trying a lower step shows whether there is room. A shallow queue answers with loss, and at 160 ms between datagrams three lost in a row break the promise for somebody among 1,000.
A listener with a hole also asks 33 times a second until its server says that it is busy, which is twice its audio. Asking less and less often helps here, but phones then concealed 4 to 13% more, so we left it.
Not tried: a shorter cycle when bytes are short, such as one frame in four.

Three more attempts, the last in two forms, and none kept. We expected that the server shed nothing on loss. It does shed, since loss doubles the queue that listeners report. The traces showed other faults:

- Waves are not staggered while frames are shed. After a pause in speech they leave together, and the queue drops the same ones each time.
- A thinned datagram names no previous frame, so listeners cannot see loss in it. A queue of 51 ms that dropped steadily counted as calm.
- One server can stay at two frames in eight while its neighbour steps down to two frames a datagram, and admits newcomers.

| The whole 24 s, unless it says otherwise | Queue of 100 ms | 250 ms |
|---|---|---|
| None, with [the seat's fix](#a-listener-ended-its-own-seat) | 1.3 to 2.7 s, 15 seeds | 519 to 724 ms; 9 of 9 over |
| Stagger while shedding, and step down only below 20 ms of queue. For 11.5 s | 1.1 to 1.6 s, 3 seeds | 432 to 557 ms; 2 of 3 over |
| Stagger while shedding, and count the queue double meanwhile | 1.0 to 1.3 s, 3 seeds; one let 23 newcomers in | 393 to 580; 2 of 6 over, and a third let 45 in |
| That, and after congestion a queue of 30 ms is congestion. With the seat's fix | not run | 404 to 580; 5 of 9 over |
| That, and from one or two frames go straight to shedding | not run | 364 to 602; 2 of 9 over |

What remains at 250 ms comes mostly in the first half second, when the queue already drops and the bundles have just grown. The last row would also shed on loss alone, which may be the server's own.
Counting the queue double is the one to build on: behind 500 ms it passed 9 seeds with gaps of up to 379 ms, against 422. It passes neither shallow case, and we did not check that a server with jittery phones ever stops shedding under it.

## A listener ended its own seat

Behind 100 ms, 3 of 15 seeds counted an eviction, one a lost acknowledgement, and one had a gap of 6.8 s. We suspected leases that ran out. All five traces showed the same thing instead.
After 700 ms without an answer, the listener searched, and showed its ticket to its own server. A server keeps one session for each listener, so it closed the seat and opened a standby.
The directory dropped the listener, which went on pinging the dead session, while the busy server refused to cover for it.

Two changes, each with a test in `JamTest`. A listener does not dial its own server if that was busy when last heard: overload explains the silence, and the lease still ends the wait. And one that is welcomed by its own server takes the seat at once.
The same 15 seeds then had no eviction and no lost acknowledgement, and gaps of 1.3 to 2.7 s.

## One slow server is no jam

A listener whose server was 600 ms slow, and whose standby then died, took the slow audio for a jam and repeated its requests 2 s apart. A server that was slow while another was prompt is now no witness for 3 s.
We first disbelieved *any* other server after prompt audio, and one rejoin in nine then played 67% after 5 s. With the narrower rule, 18 of 18 played 99% or more.
