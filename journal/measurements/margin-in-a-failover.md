# Where a failover's 200 ms go

[Two series of drills](../decisions/a-survivor-stands-still.md#which-runs-count) had failed for AF_XDP at three frames, once by lost frames and once by a gap during the joins. Even passes came in at 185 to 199 ms, so any hiccup failed one.
We had traced only the servers. This time each thread of clients logged its late turns, and each listener that asked for cover logged how long it had waited for the promise, for its patience and for the answer.

The real runs below had 56,000 to 59,000 listeners on six cores, at about 85% load, and most paused a server ten times. Each is one run, on a host that withheld from 3 to 499 core-seconds. They show causes, and are no benchmark.

## The clients were part of the gap

Their 20 threads were 70 to 90% busy, and fell 30 to 100 ms behind at each young collection, every two seconds. The time was partly the collector's barriers. More of it was waiting: the scheduler had put two threads on one core.

| Attempt | Turns over 25 ms late | |
|---|---|---|
| ZGC, as it was | 148 and 410 | |
| G1 with huge pages | 278 | Pauses of 10 to 20 ms, and no less CPU |
| A collection every 6 s | Stalls of 3 s | The heap outgrew what had been touched, and a fresh page is very slow on this host |
| Making a listener cheaper | Not built | The profile is flat: no method has over 9% of the clients' time |
| 23 threads, each kept on a core (9722c27) | 34 | Kept |

That changes the rig and not the relay, so the product cannot take all the credit for smaller gaps. A second model judged the drills to be as strict: the traffic, the limits and the judge are the same, and lag still counts in every gap.
The report now gives that lag by the second.

## Frames that could still be played

A server that was behind sent a wave one datagram, with the newest frames. Nine fit, so a gap of 190 ms lost one. The failed run's counters show such skips, though not that they were its 2,020 frames.
In simulation, a server is killed while one standby runs at 135% of a core:

| | Frames lost, in ten seeds | A listener 200 ms away, when 320-byte frames overload its server |
|---|---|---|
| Skip what overflows, from 120 ms of age | 333 to 4,091 | Not run |
| Carry it to the next turn, up to 260 ms (da709e7) | 0, but 236 in one | Played **0** of 150 |
| Carry it over once in a row (kept) | 0, but 788 in one | Played over 120 |

I had taken the second row for finished. A review by a second model worked out that under lasting overload every frame would stay 260 ms old.

## The promise

A nearly full server promised 115 ms, whatever its bundle. With slack and a round trip that is 160 ms before anything has gone wrong. At 95 ms, most real pauses cost 150 to 170 ms, where they had cost 185 to 198.
But 95 is no margin at four frames. In simulation, with every server at 112% of a core at three frames, and one killed:

| Promise at three frames; at four | Worst gap | Frames lost by the worst listener |
|---|---|---|
| 115; 115 | 167 to 175 ms | 0 |
| 95; 95 | 506 to 831 ms | About 55 |
| 95; 105 | Under 200, but 395 in one seed of six | 0, and 46 |
| 95; 115 (kept) | 167 to 175 ms | 0 |

I also let requests go ahead of late waves for as long as the margin lasted. Neither the simulation nor the real runs showed a difference, so it was not kept.

## When to say "busy"

Listeners wait up to 120 ms longer for a busy server. That stops them from asking overloaded neighbours for cover, and costs as much if the server then dies.
A server said it from five frames on, which one hiccup at four frames brings about. Two real pauses cost 268 and 277 ms that way.

| A server says it | Lost just after a hiccup | All at 118%, one killed: seeds of ten over 500 ms | All asked for a third too much: seeds of 90 that played under 90% |
|---|---|---|---|
| From five frames, with the old promise (9423d94) | 275 ms | 2 | 3 |
| Once it has been over 70% full at five frames for 400 ms | Under 200 | 8 | 10 |
| That, or at five frames while it covers a crowd | | 2 | 7 |
| That, or at four frames while it covers a crowd (kept) | Under 200 | 0; the worst was 231 ms | 1 |

The second row looked harmless in 30 seeds. The insight was that a hiccup and a lost neighbour look the same in the waves' waits, but only the second comes with a crowd of covers.
The price is that a second server, lost within a second of the first, is waited for, and that its lossy listeners get no repairs in that second.

An independent check then found what my near listeners could not: for one 200 ms away, that wait came to **545 ms.** The patience for a busy server had never been cut to fit a long link, and the same loss at five frames
had cost 521 ms before any of this. It now is (04e4b85). The same check saw the carried-over frames lengthen a far listener's gap after a lone server's stall, from 264 to 393 ms with 320-byte frames. That stands.

## Waking up

Three pauses cost 190 to 226 ms although every cover had been answered in time. The gap came *after* the wake. The server sent its newest frames, its listeners dismissed their standbys,
and it then spent 40% of 300 ms on 12,000 pings, with the next frames queued behind them. A covered listener now repeats a ping only after 600 ms, and lets the cover run while its server still asks for much more time than the standby.

Two answers to one delayed ping also pass for a long round trip, which adds up to 90 ms of slack for 3 s. Counting overlapping pings as one sample cured that (333ee09), and was taken out again:
a phone that really moves to a slower network would learn of it 3 s late, and that can break the 500 ms.

Not built: a standby that starts to play when it misses its neighbour's heartbeat, with no request at all. It would save the wait and the burst together, but today's clients dismiss a standby that they have not asked.

## Which runs count

On slow days the [old rule](../decisions/a-survivor-stands-still.md#which-runs-count) had fallen back on another day's capacity. After its two failed series, and after the runs above, I asked a second model to change the sizing.
I told it that UDP 1 had just failed at the fallback size, with 107 ms at 97% load, and that some pauses of AF_XDP 3 had cost over 200 ms. It did not accept sizing as the cause of the failures.
It also refused to let a drill shrink when its load is high. It wrote these changes before the series began, and all else stands:

- The stairs' peaks are 26,000, 78,000, 32,000 and 66,000. Stairs that are off the top or the bottom move the peak by a quarter.
- There is no fallback. A mode is drilled only after stairs with a figure and at most 15 core-seconds withheld. Until then it gets one set of stairs a turn.
- A drill that is set aside only for a load over 95% undoes one enlargement. With none to undo, the second such drill brings fresh stairs, once.
- The series may be resumed at the same commit, with every result and capacity kept.

[The runs of 0.1.0](runs-of-0.1.0.md#faults-near-capacity) has its runs.
