# A listener that is behind

## The problem

[The final of 0.6.0](../measurements/cells-and-finals-of-0.6.0.md) thinned 105 million frames with no full link. By its report, the hosts that it calls steady missed about 15 million frames and the others about 110 million.
So most of the thinned frames were those of listeners' hosts that had fallen behind. The steady ones included the host with the worst lag of all, 1,184 ms, and the counter included standbys' thinned cover, which is no loss.
In a later cell, one host of 26 fell 791 ms behind, and its listeners missed 85% of all that clean links missed.

The SDK dated a datagram when it read it. So it took its own lateness for a queue on the link, and at 400 ms for a dead server.

## Showing it

`StarvedHost` plays many listeners on one core that replays the trace of stolen time, behind another that carries their datagrams. Reads and timers wait in one queue, as in the rig.
Each host is 35% busy, as the final's were. With no tuning, hosts that lose 60 to 75% of their time collapsed for 20 to 40 s, as real ones had.
The earlier model, `SlowHost`, only delayed datagrams. It left out that each request and each cover costs the starved core more.

## The rules

1. **A server and a link are judged by when a datagram reached the device.** That holds for the reported queue, the round trip, and whether a promise was kept. Whether a frame may be played still goes by the present.
   Nothing is repeated sooner than an answer could be read.
2. **A device that stays behind asks for fewer datagrams.** After 300 ms in which each has waited over 60 ms, it sends `Behind`, and gets six frames a datagram for 10 s. It loses no frame, repair or copy.

The drills know each datagram's wait exactly. Java has no arrival stamps, so the SDK's own loop takes the time since it was last known to watch its socket. That misses a stall which ends before the loop's next timer, about 100 ms.

## What each gains

Simulated: 1,000 listeners on eight hosts, for 40 s. *Mild* is `starved-listeners.toml`. In *harsh*, two of the hosts are short of up to a quarter of the CPU that they need. *Far* puts the speaker 150 ms away.
Each entry is the share of frames delivered on clean links, and then the longest gap.

| | Mild, far | Harsh | Harsh, far |
|---|---|---|---|
| Before, seed 1 | 98.7%, 3.1 s | 88.8%, 20 s | 79.6%, 30 s |
| Rule 1 alone | 99.994%, 157 ms | **83.0%**, 29 s | 82.5%, 29 s |
| Both, asking after 100 ms | 99.94%, 206 ms | 99.66%, 421 ms | 97.8%, 1.8 s |
| Both, asking after 300 ms | 99.98%, 206 ms | not run | 97.5%, 2.4 s |
| Before, seeds 3 and 4, which were not tuned to | 96.9%, 6.7 s; 100%, 138 ms | 99.6%, 291 ms; 91.2%, 12 s | 97.6%, 7.6 s; 84.1%, 21 s |
| After | 99.98%, 391 ms; 100%, 133 ms | 100%, **611 ms**; 97.9%, 4.6 s | 99.93%, 637 ms; 97.8%, 2.5 s |

Those six runs thinned 445,000 frames before, and none after.
Fourteen random schedules of faults on such hosts broke no limit but that on gaps, which three did.

## A server's host that stalls

We then held up all of one server's datagrams for 270 ms, five times. Nearly all of its listeners report a queue, so it took its link for full, refused repairs and newcomers for 3 s, and was gray for 3.4 s each time.

| Change | Seconds of its audio that standbys sent |
|---|---|
| Before | 16.6 |
| A queue keeps it gray for as long again as the queue lasted | 8.4 |
| While standbys have time, its link is full only after 400 ms | 4.9 |

Repairs that seem to fill a link now make it slow, and no longer thinned. In `slow-machines.toml` they had thinned up to 53 listeners, for next to no frames.

## Do moves help?

`slow-machines.toml` on its four hardest seeds. Each entry is the settled gap in ms, the standbys' share, and the listeners who were moved. One run each, and runs differ by 50 ms for no reason.

| Seed | 13 | 103 | 104 | 202 |
|---|---|---|---|---|
| As it was: below half the weight | 252, 4.1%, 1,224 | 333, 2.9%, 908 | 200, 7.7%, 753 | 257, 1.4%, 393 |
| No moves | 209, 4.9%, 20 | 241, 3.6%, 43 | 301, 10.7%, 209 | 239, 2.3%, 12 |
| **And only if over 100 ms late** | 220, 4.2%, 867 | 228, 3.2%, 220 | 262, 7.6%, 571 | 207, 1.0%, 129 |
| Only at no weight, however late | 308, 4.5%, 1,168 | 326, 3.8%, 954 | 236, 7.9%, 677 | 186, 1.4%, 334 |
| As it was, and nearly full only if the standbys lack time | 483, 3.8%, 1,361 | 242, 3.1%, 841 | 191, 8.1%, 778 | 179, 1.0%, 397 |
| As it was, and listeners of nearly full servers ask their standby | 269, 3.9%, 1,268 | 213, 3.3%, 707 | not run | not run |

Moves save a sixth to two fifths of the standbys' frames, and shorten gaps only on the worst seed. Elsewhere they fill the servers that are merely middling. So they are cut back to servers whose stalls the roll call cannot wait out, which keeps the saving with 45% fewer moves.
Seeds 301 and 302 move nobody, and meet every limit either way. **Three of these six seeds still miss one.**

## On real machines

One run of each, on machines that differed, so neither shows a change's own gain.

**A cell with five rejoins,** with the two rules alone, and a fifth of the time stolen. Two listeners' hosts lost 4.5 cores or more on average, and fell only 177 and 345 ms behind. Devices asked for larger bundles 47,000 times.
3.3 million frames were still thinned, evenly over all voice hosts. We put them down to a third host, whose datagrams were held up for 3.3 s before they reached its clients.

**`final-one-cell.toml`,** with everything, 10,500 listeners on each host, and only a tenth of the voice hosts' time stolen. No listeners' host fell 90 ms behind, so the two rules were hardly tried.

| Delivered | Thinned | Moved | Sent by standbys | Settled gap | Latency at p99 | Voice servers |
|---|---|---|---|---|---|---|
| 99.998% | 0 | 1,256 | 0.8% | 231 ms | 110 ms | 31.0 cores, or 186 for six cells |

It missed one limit: a listener lost 7 of 567 frames after the rejoin. That listener, and nearly every long gap, was on one host that had lost five cores. One of its two servers seems to have kept about 2,000 listeners, which the old rule would probably have moved.
So we tried moving at no weight, which needs no threshold. In the table above it does worse on two seeds, and it was left out.

## What failed, and wrong guesses

- **Rule 1 alone was worse on a harsh host.** Being taken for a slow link had at least brought six frames a datagram.
- **Larger bundles cost frames when they are not needed,** since a far cell has 60 ms less for the next stall. Hence the 300 ms. We first blamed lost datagrams, but sparing lossy phones gained nothing on mild hosts, and left harsh ones at 89 to 94%.
- **The first `Behind` changed nothing,** because the stagger sent those waves early like any other.
- **`Ration` cannot go.** Without it, listeners whose way up is queued send four to six times as much, and a link at a third plays nothing.
  `Jam` can do without its watch on audio if slow pongs start it ([patch](a-listener-that-is-behind.patch)), which leaves one class. But that finds a jammed server up to 1.4 s later, and in `JamTest` one listener of 20 then heard nothing for 11 s.
- **We built no test of whether the delay answers to thinning.** On a starved host it does answer, to the number of datagrams. And behind a queue of over 400 ms, the frames that are left out would have expired.

## What stands in the way

- Apps of 0.5.0, the C library and the browser client do not know their own wait, and behave as before.
- A host that lacks CPU even at six frames a datagram still loses frames. One that only just copes falls behind again every 10 s.
- No work went into CPU. Two thirds of it is still the kernel's sending, and 170 cores and 100 ms are both missed.
- A queue before the device, as in a starved machine's tunnel, is a slow link to everybody, and is thinned as one.
