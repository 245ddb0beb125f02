# What a talking room costs a broker

## The problem

A broker's core carried about 2,000 talking rooms, and a finals night has 28,000. `bench rooms` measures one lane alone. A profile at 1,800 rooms gave three roughly equal parts: the kernel's receive path, ChaCha20-Poly1305 in Java,
and the broker's own logic, which mostly waits for memory. All three are paid for each datagram, and each datagram brought one new frame and two repeats.

## The steps

These are single runs of `bench rooms --rooms 1800` on four cores of a busy machine, so differences under about 1 µs may be noise. Each row includes those above it.

| Change | Broker, µs a frame | Bridge, µs a frame |
|---|---|---|
| Before (two runs) | 8.5, 7.5 | 3.6, 3.2 |
| Speakers serve the two lanes in turn | 6.0 | 2.9 |
| Speakers ping once a second while they talk, not five times | 5.7 | 3.3 |
| BoringSSL for messages of 200 bytes or more | 4.7 | 2.7 |
| [Flows](broker-threads.md), measured at 2,500 rooms, where batches are larger too | 3.7 | 2.2 |

**Lanes in turn.** Sending two frames in each datagram would delay every second frame by 20 ms. But a speaker has two lanes, and each datagram already repeats the frame before. So the lanes take turns: each broker gets half
the datagrams and all the frames, and one of them has each frame at once. The format is unchanged. The price is three copies of a frame where there were six, and 20 ms on half of the frames while one lane is down or far behind.
So it applies only at a broker with over 250 sessions, and never in a main room.

**The cipher.** Nanoseconds to seal one message, with a new nonce each time:

| Bytes | Bouncy Castle's primitives | The JDK | Conscrypt |
|---|---|---|---|
| 30 | 490 | 3,130 | 1,200 |
| 330 | 1,660 | 2,280 | 1,020 |
| 1,150 | 4,750 | 1,620 | 1,460 |

My first run with it showed no gain, because only voice servers loaded BoringSSL. Brokers had been doing their key exchanges in plain Java too.

**Scans.** Each probe from a registry member scanned every room's last frame. Each change of a slot sent a status to every speaker of every broker. Each ended room made brokers and bridges look up all their bookmarks.
These now cost what changed. I did not measure them apart.

## The roofline

This is an estimate from the profile, for a frame of 80 bytes.

| Work | µs a frame |
|---|---|
| Half a datagram from `recvmmsg`, at 1.3 µs | 0.65 |
| Opening half of 330 bytes, and sealing a tenth of 1,150 | 0.65 |
| Sending a tenth of a datagram | 0.3 |
| A ping, a status and a clock reading each second | 0.1 |
| In all, with no logic | 1.7, or 11,700 rooms a core |

The broker is about twice that. What is left is parsing the repeated frames, cache misses on each speaker's state, and the garbage that Conscrypt and the senders' addresses leave. Going lower needs AF_XDP on the receive side.

## A spare's takeover

A broker opened 256 hellos at a time and sent the rest away for 250 ms, so it let in about 1,000 speakers a second however fast it was. It now uses the voice servers' admission queue.
At first that made every speaker connect twice: the queue tells a waiting client that it has a place, and speakers take any such word for a refusal. A broker's queue is therefore silent.

The floor is the fence, at 2.04 s: 0.6 s to notice the death, 1.02 s for the lease and 0.42 s for the last frame.
