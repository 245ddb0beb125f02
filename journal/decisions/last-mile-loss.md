# Repeating frames against resending them

A listener should play 99% of frames through 5% loss in bursts. Simulation, 10 listeners, 30 s, one seed, bursts of 3
datagrams on average, both ways. `Comparisons` at e873d35, with the lease fix below.

| Way | Played, 40 ms link | kB/s | Played, 200 ms link | kB/s |
|---|---|---|---|---|
| Nothing | 94.9% | 7.1 | 95.0% | 7.1 |
| Ask for what is missing | 100% | 7.9 | 94.6% | 7.5 |
| Repeat the last 6 frames in each datagram | 99.7% | 38.6 | 99.7% | 38.6 |
| **Ask, and repeat only where asking is too slow** | 100% | 7.9 | 99.6% | 37.1 |

Asking is nearly free, and useless once age plus a round trip passes 400 ms. Repeating works at any distance, for five
times the bytes. So the SDK asks, and turns repeats on for a minute after a hole that it had no time to ask for twice.
Listeners who want repeats share a wave, so their body is still encrypted once.

## What we got wrong

- Four repeats left the worst of ten far listeners at 98.9%, so there are six.
- A device that fell behind took its late frames for loss and asked for repeats, which buried it. One real run sent 103
  million frames for 22.6 million played, which we put down mostly to this. Repeats now need a best round trip over 70 ms.
- This comparison showed a 1,425 ms gap on the far link. Pings were repeated only every 600 ms, so a burst could outlast
  the lease. At 220 ms on lossy links the worst gap was 350 ms.
