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

## Cost

All runs are single, over TLS and a veth pair, so the kernel's part includes the receiver's TCP. The machine had 32 virtual cores and a load of 35 to 50,
which makes the tails doubtful. A bundle of n frames holds a frame back by up to 20 (n - 1) ms.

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

From the second attempt on every listener got every frame, and what failed was the p99 of 100 ms. In the last run the listeners had three cores and needed 2.5.
So 2,500 on a core is a miss here, and three times that on four cores has not been tried.

**The floor.** In a profile of the third attempt the socket thread spent 38% of the core in the kernel and 23% in compiled Java, with no method over 3%.
That is about 11 and 7 µs a write. The kernel alone would allow 5,500 listeners at three frames. Statuses cost the voice thread 8%, and the compiler still took 4 to 10%.
Calling the TLS engine without Netty's handler, and fewer statuses, are untried.

## What went wrong on the way

- Handshakes first went to the node's shared workers, whose queue holds 4,096. In a rush it grew past the clients' patience, so nearly every handshake was done for somebody who had left,
  and the core stayed full with 1,031 seated. A port now closes a newcomer before any work when half a second's worth waits.
- A mixed drill on four crowded cores lost 13% of the sockets' frames, and the relay looked guilty. The rig's own socket thread was up to 1.8 s behind, and nothing measured it.
  Such a run is now void. The servers' socket threads lagged there too, more than their UDP threads did.
