# Fencing without wall clocks

## The problem

[Wall clocks](age-with-wall-clocks.md) let a bridge date a frame later, by up to half of its round trip to the broker. Wrong clocks behind a lopsided route then kept a frame alive past the barrier.

## Options

| Option | Why, or why not |
|---|---|
| Every barrier waits for the largest credit there can be, 250 ms | A cluster in one region would pay too, and its hand-offs would take over 500 ms. Not built |
| The registry adds what the bridges report | It cannot hear a bridge behind a cut, which is when it matters. Not built |
| No credit for a holder's last frames | Their age would jump, and far listeners would all take their server for late. Not built |
| The broker gives each frame a leeway, and counts it | Chosen |

The leeway is half of the round trip to the room's farthest bridge, and on to [that bridge's farthest server](../bugs/listening/server-far-from-its-bridges.md). It shrinks to nothing at a deadline and at the end of the lease, so the registry's waits stay as they were.
A frame that is cut short keeps its whole credit, and loses as much life.

## The cost

These follow from the rule. With L for the leeway, which is 110 ms for regions 220 ms apart and nothing within a region:

- A hand-off, a revocation and a planned move take L longer. A holder that stops at the call leaves L more silence.
- A listener behind a long hop misses up to L more of the holder's last words. Other listeners miss no more.
- A restore, and a fence within 250 ms of a broker's start, take up to 250 ms longer.
- Each frame between servers has a byte or two more.

## Playing late

The same clocks can still have a frame played late, and no rule can prevent that while far listeners hear. Take two clusters:

| | The long hop, out and back | The listener's link, down and up | Clocks | True age |
|---|---|---|---|---|
| Healthy | 110 and 110 ms | 100 and 100 ms | right | 210 ms |
| Faulty | 220 and 0 ms | 200 and 0 ms | 110 ms apart | 420 ms |

Every message arrives at the same readings of every clock in both. P6 wants the frame played in the first, and P3 forbids it in the second.

We tried a credit of at most 10 ms for each hop. The test of the lopsided route then had no late frame. But a far phone played 214 frames of 250 with clocks only 20 ms apart, which the fault model allows. So the credit stays.

A speaker who does not pass a door's time on is the same case: its broker cannot tell a long way from a queue on its uplink. The SDK of 0.3.0 can so get no credit. A speaker with no UDP [asks through a tunnel to the nearest door](../bugs/speakers/far-speaker-without-udp.md).
