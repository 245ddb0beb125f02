# A standby, bundles and threads for WebSockets

## The problem

A WebSocket listener had no standby. A killed server cost 385 of its 390 listeners over 500 ms, and a silent one 2.5 s.
All of a node's sockets shared one thread, which made a TLS record and a system call for each frame: 17 to 18 µs a delivery, or 1,000 listeners on a node of any size.

## Failover

| Option | |
|---|---|
| Reconnect sooner | TCP, TLS, the upgrade and a committed join take four round trips or more, and all of a server's listeners would shake hands at once. Not built. |
| Run the native protocol through the tunnel | It needs the handshake and the ciphers in the browser, and a UDP socket on the node for each listener. Not built. |
| **A second socket, opened with the seat's ticket** | It uses the native standbys' placement, tickets and roll call as they are. |

In Chromium on loopback the longest wait for a frame was 45 to 72 ms for a kill (four kills), 66 and 84 ms for a paused server,
and 303 and 304 ms when only the listener's own socket went deaf. That last case waits for the client's own 300 ms, which is a beacon's interval and some jitter.

A native ticket's sealed part travels in the clear, so a browser must show its secret too.

Half of a drill's `yield` messages reached a client that was still dialling the standby just named, and it moved to its earlier one. That may be the very server whose silence caused the crowding.
A client now passes such a message over. The second of these runs of `four-websocket.toml` led to this, though no trace ties the two together. [Three runs since](../measurements/runs-up-to-0.2.0.md#websockets), on another machine, passed.

| Run | Gap at the pause, ms | At the kill | Worst of the run | Frames lost in faults | Verdict |
|---|---|---|---|---|---|
| 1 | 242 | 358 | 486 | 2 | void: the clients lagged by 219 ms |
| 2 | 2,140 | 172 | 2,140 | 180 | failed |
| 3 | 207 | 289 | 396 | 3 | passed |

## Cost

All figures are over TLS and a veth pair, so the kernel's part includes the receiver's TCP. A bundle of n frames holds a frame back by up to 20 (n - 1) ms.

### The floor

A bare C loop wrote 352 bytes, which is three frames in a TLS record, to each of 3,000 loopback sockets every 60 ms. Another core read them. These are three rounds, in µs a write:

| `send`, BBR | CUBIC | Reno | io_uring, one call a pass |
|---|---|---|---|
| 9.8, 9.1, 8.2 | 9.9, 9.2, 8.6 | 9.7, 8.6, 9.3 | 7.6, 8.8, 7.8 |

So the floor is 3 µs a delivery at three frames, or 6,600 listeners on a full core. In the server's profile about half of the kernel's part is the receiver's, which a real network would not charge.
The congestion controller makes no difference. io_uring saves 0.3 to 2.2 µs of a write's 17, and was not built.

A profile of 2,500 listeners with as many standbys, in shares of the core:

| The socket thread in the kernel | BoringSSL and libc | Its Java | The voice thread's Java | Compilers | Idle |
|---|---|---|---|---|---|
| 46% | 10% | 5% | 3% | 12% | 14% |

That is 11 µs a write in the kernel, statuses and the clients' answers included, 2 in BoringSSL and 1.3 in Java.

### Attempts

These are single runs with no standbys, on a machine with 32 cores and a load of 35 to 50, which makes the tails doubtful.

| Attempt | Cores | Listeners | Frames a record | µs a delivery | p50, p99 in ms | Held |
|---|---|---|---|---|---|---|
| Before | 1 | 1,000 | 1 | 17.0 | 13, 54 | yes |
| 1. Bundle in turns, frame each message once, and send statuses with audio | 1 | 1,000 | 3 | 9.9 | 25, 51 | yes |
| | 1 | 2,500, of whom 1,031 got in | 6 | 19.3 | 73, 180 | no |
| 2. Bound the queue of TLS handshakes | 1 | 2,500 | 4.15, for 3 asked | 7.2 | 61, 167 | no |
| 3. Turn Netty's leak detector off | 1 | 2,500 | 3.48, for 3 asked | 6.6 | 61, 173 | no |
| | 1 | 2,000 | 3.04 | 7.4 | 34, 96 | yes |
| 4. Ask for four frames | 1 | 2,500 | 4 | 6.2 | 49, 140 | no |
| A thread for each core | 4, of which 1.9 were used | 4,500 | 3 | 8.6 | 70, 192 | no |

After the third, Java took about 7 µs a write, with no method over 3%, and statuses cost the voice thread 8% of the core. The fifth attempt made four changes:

- BoringSSL and epoll replace the JDK's TLS and selector on the edge.
- `Shortcut` seals a record and sends it with no walk down Netty's pipeline, unless something waits there.
- Statuses are made in 50 groups a second. Each had a timer of its own, and woke two threads.
- A pass visits only the sockets that play, and not those that stand by.

They were made together, so **what each gains by itself was not measured**. Java's and TLS's part of a write fell from about 7 µs to 3.3.
The next runs are single too, with standbys, on a quiet machine. [performance.md](../measurements/runs-up-to-0.2.0.md#websockets) has the repeated ones.

| Cores | Listeners | Frames a record | µs a delivery | p50, p99 in ms | Held |
|---|---|---|---|---|---|
| 1 | 2,500 | 3 | 5.7 | 27, 53 | yes |
| 1 | 3,300 | 3.01 | 5.4 | 28, 59 | yes |
| 4 | 7,500 | 3 | 5.9 | 27, 55 | yes |

**The goal of 4,000 is missed.** At three frames it would need more than the core. At four it takes about nine tenths, and p99 was 106 to 134 ms, with a warm-up of only 5 s.

How much of the earlier misses was the server's is not known. The simulated listeners shared three cores then, and the benchmark did not report their socket threads' lag. On three crowded cores the fifth attempt also missed at 2,000, with 122 ms.

## What went wrong on the way

- Handshakes first went to the node's shared workers, whose queue holds 4,096. In a rush it grew past the clients' patience, so nearly every handshake was done for somebody who had left,
  and the core stayed full with 1,031 seated. A port now closes a newcomer before any work when half a second's worth waits.
- A mixed drill on four crowded cores lost 13% of the sockets' frames, and the relay looked guilty. The rig's own socket thread was up to 1.8 s behind, and nothing measured it.
  Such a run is now void. The servers' socket threads lagged there too, more than their UDP threads did.
- BBR's pacing was suspected of the long tail. The sockets' pacing rates were over 10 Gbit/s.
- Handshakes were put in single file, for fear that BoringSSL would sign on the socket's thread. A profile showed that it signs on the handshakes' own.
- With standbys the benchmark collapsed while it seated listeners, at 1,500 on three cores of load. Its threads fell behind, so its listeners asked for cover, which gave it more to read.
  It now seats 100 a second for each core of the server, and its threads are not woken for each read. Seven cores of load were enough for 2,500.
