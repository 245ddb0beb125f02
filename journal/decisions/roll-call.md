# A failover that does not wait for the listener

At a063782 a listener had to notice the silence and ask its standby ([failover.md](failover.md)). So the gap grew with the round trip: 81 ms on a 20 ms link and 350 ms on a 200 ms one, with frames lost.
The requests came as one burst, just when the survivors were fullest, and each repair of that had added a rule. Scenarios that it had not been tuned to broke the 500 ms promise (`scenarios/failover/`).

All figures here are simulated. [failover-on-real-processes.md](../measurements/failover-on-real-processes.md) has the real ones.

## The designs

### Two live paths

Both servers send all the time, in turn, each the last 2k frames every 2k frames. The code is [two-paths.patch](two-paths.patch), against a063782. 60 listeners, worst of 5 seeds.

| Fault, round trip | Frames a datagram | Gap at a063782 | With two paths |
|---|---|---|---|
| Vanish, 20 ms | 1 | 81 ms | 40 |
| Vanish, 200 ms | 1; 3 | 350; 390 | 40; 120 |
| The server loses 30%, 90 ms | 1 | 400 | 40 |
| Vanish, 2% loss in bursts, 200 ms | 3 | 616 | 1,380 |

It needs no detection, and lost all the same. A frame costs 62 to 84% more bytes, a burst on the last mile takes both copies, and bundles cannot grow in an overload.

### Noticing between all pairs, or through the bridges

Both start the standby unasked. We built both: the commit "Try noticing a lost server between all pairs" has the first. A cell of 40 with 3,200 listeners at 2 to 200 ms, one seed; the datagrams are counted from the design.

| | All pairs | **The bridges call the roll** |
|---|---|---|
| Vanished | 64 ms | 63 |
| Deaf | 100 ms: it must first notice that itself | 63 |
| 150 ms slow | 64 ms | 63 |
| Loses 10% | 326 ms, 348 frames lost, 94 alarms | 366 ms, 509 frames lost, no alarm |
| Datagrams a second, in and out, at a voice server | 4,300 | 220, and 4,400 at each bridge |

All pairs would cost a full server about 2.5% of its core, and grows with the square of the cell. Its one gain is that its false alarms happen to help a lossy server.
An echo of the bridge's own clock proves both directions and an empty socket at once, and two witnesses make a lost datagram harmless.

## What each part gains by itself

| Change | Before | After |
|---|---|---|
| The roll call, killed server, 2 to 200 ms | 350 ms at one frame, 390 at three, frames lost | 58 and 95 ms, none lost |
| Standbys stand in waves by their listeners' server | an encryption and a catch-up for each listener | one for each wave; no request |
| No standby sends the first frame after a silence | 1 frame in each spurt of speech | none: the roll call runs in silences too |
| A server that restarts within its own absence stays covered | 368 to 390 ms | under 130 |
| A listener whose sessions have lapsed dials its last server at once | 3,114 ms after a long stall | 585 |
| `Proof` carries the mark | 213 ms over two round trips, when a `Cover` overtook its `Proof` | 198 |
| A lossy link asks its own server again when a datagram is overdue | 97.5% played through 5% loss, at three frames | over 99% |
| A silent standby is asked for repairs seldom, jitter counts as an unsteady link, and stale requests are ignored (measured together) | 1.2% of the audio from standbys, with phones and no fault | 0.2 to 0.6% |

## One controller

`Bundling`, `Surge`, `Ceiling`, `Congestion` and `QueuePoll` became `Pace` and `Panel`. The signal is how long audio waits; the state is one step.

- **Shedding by long intervals** (16 steps, the newest six frames of each) gave gaps of 930 to 995 ms behind a 500 ms queue: two late datagrams 320 ms apart. A cycle of at most 8 frames gave 510 to 551.
  Going straight to six frames at the first report, and shedding from 70 ms of queue, gave 476.
- **A wave's wait missed an overload of large frames,** because a wave that overflowed was queued afresh. Gaps were 1,079 ms. Bundles are now never larger than fits, and an overflow keeps its age: 143 ms.
- **Shedding for want of CPU threw frames away for nothing,** since a datagram costs the same with eight small frames as with six. Servers asked for a third too much played 92%; keeping the frames, over 95%.
- **Asking everybody for reports** is too slow at one ping in 3 s, and asking only those in trouble is biased. The panel is 24 listeners that the server draws.

## How long a phone waits for a mute server

The cell cannot see a mute server, so the listener asks. Waiting less keeps the promise, and has standbys play for every long burst. `phones-deaf-then-mute` and `no-fault`, with bursts in packets and in time:

| The wait and round trip, and the repeats | Runs over 500 ms | Standbys' share with no fault |
|---|---|---|
| 400 ms, growing repeats | 21 of 50 | 0.5%, 0.8% |
| 350 ms, a repeat every 42 ms for a second | 0 of 12 | 1.0%, 1.4% |
| 365 ms, and the cover ends as soon as the server is heard | 2 of 20 | 0.8%, 1.2% |
| 390 ms, steady repeats | 3 of 28 | 0.4%, 0.9% |
| **The same, also on links that have shown only jitter** | 1 of 50 | 0.7%, 1.0% |

Not tried: a standby that sees many listeners of one server ask could start the rest unasked, which would help far listeners and need no shorter wait.

## Size

Numeric constants in `media/voice`, `media/roster`, `media/roll` and `sdk/listen` fell from 198 to about 155. We had hoped to lose half. With [the spare](spare.md) and the work on joins and on load, they are 171 again.

## Wrong guesses

- We expected the unasked start to remove the burst. It moved it: claims, and the handshakes with new standbys, cost about seven datagrams a listener, and toppled survivors at 118% load (709 ms). A server that is over 70% full now says so, and claims are spread over a second.
- We had every listener ping its silent server at once, to find a new address sooner. A server that was merely late then got a request from everybody. With this and the next fault, overloaded servers played 7% of their frames. Only a listener with no standby does so now.
- A backoff that started afresh with each doubt let a crowd send more requests than it got audio. It now shortens only with time.
- We graded a busy server below its standby. After a 150 ms pause all its listeners then asked for cover, took the catch-up for loss, and asked for repairs: 720 ms for far listeners.
- We thought one long wait always worth a larger bundle, and then never. The first raised the step after any hiccup; the second left servers at 118% load behind. It now depends on whether the core has slack.

## What is still missed

[spare.md](spare.md) mends second losses and failed standbys. [The README](../../docs/known-issues.md) has what is left.

## The exact rules in 0.4.0

Each bridge calls the roll of its cell's voice servers every 18 ms. A server that misses two calls is *absent*. It may be dead, paused, cut off or slow, have no audio to send, or have a shard that has stood still for 100 ms.
When the bridges agree on that, its listeners' standbys start to play, from the first frame that it may still have owed them.

A standby ignores a bridge that has fallen silent, or that reports the standby itself as absent. So trouble in one bridge, or in the whole cell, starts no failover.
If the absent server answers again, the standbys play on for up to 200 ms and then stop, and its listeners keep their seats.
Servers cannot see every fault: one may answer the roll call while its audio is lost. For those cases, the listener [asks its standby to play](../../docs/protocol-listen.md#the-standby).

A server also tells each listener of a third server, on another machine, and gives it a *voucher* that opens a session there in one round trip.
The listener dials it when it moves to its standby, when its standby stops answering, or when neither plays. Until then the third server keeps nothing for it.
