# The browser client in drills, and in the simulation

## The problem

A fifth of a final's listeners use the browser client, nearly all on WebRTC. No drill played that. Their `whep` listener is a stock player, which posts an offer, has no status socket and never moves.
The client keeps a TLS connection open, gets a status each second, orders beacons in every pause, and makes a new connection whenever it loses its server or its standby. So a server's death brings joins that no drill had.

No browser of any kind ran in the simulation, so `drill fuzz` had never reached the edge.

## On real machines

| Option | Verdict |
|---|---|
| Chromium | 40,000 peer connections need thousands of cores |
| The stock player with a status socket beside it | It would leave out the moves, which are the load after a fault |
| **A model of the client, on the player's ICE, DTLS and SRTP** | Chosen. `WebRtcListener` has the client's timers, receipts, redirects and make-before-break |

Each connection has a port of its own, as in a browser, since the new server may be the old one's standby. Its datagrams travel in trunks. Its socket does not: that carries about four packets a second, and fifteen in a pause.
The link's delay is added to the three round trips of TCP, TLS and the upgrade.

The client changes over between two jitter buffers by the statuses' `rtpOffset`. The model relates the two clocks by a frame that both connections have brought, so it tests that the servers leave no hole, and not that arithmetic. It never turns to WebSocket.

A thread of sockets opens one connection a millisecond. Each costs it about as much, so 350 at once would put it further behind than a run allows. That wait counts against the relay.

## In the simulation

The same listeners run in virtual time, against the shipped `Edge`. Netty's handlers run on a loop and channels of ours, which have no HTTP or TLS below them. The edge runs in the hub's turns, and the shards send its RTP.
`EmbeddedChannel` would have needed less code, but each has a loop of its own, so no two sockets would have shared a wave.

The simulated port fails the run if a player's RTP leaves out of order. With `--stolen-time` the threads stall and run each other's turns, so that checks [helping](helping-a-stalled-thread.md) for WHEP, and the judge checks it for WebSockets.
`HelpingTest` checks the same on real threads.

## What fuzzing found

No violation, in 40 schedules each of the default kind, `--harsh`, `--handoffs`, `--stolen-time` and `--harsh --stolen-time`. The longest gap in the default kind was 180 ms.
In 50 more of the default kind, seed 1049 broke the 5 s for leaving a cell that is cut off. On a round trip of 200 ms the client takes 2 s to give up its server, 1.7 s to be refused by another of that cell, and 1.3 s to join.

`--failover` judges by what is promised to apps, and 23 of its 40 schedules failed with browsers. Most were the few frames that a WebRTC standby skipped at a takeover, [which it now sends](doubtful-frames-as-redundancy.md). It does not take `--browsers`, but these remain:

| Seeds | Finding |
|---|---|
| 3, 27, 33 | Gaps of 0.9 to 3.3 s, where a second server is lost within 2 s of the first one's fault. A browser connects again within 3 s of a loss, and has no standby until then |
| 11, 22, 31, 37 | With exactly as many seats as listeners (checked for 11), one or two browsers had no seat after 13 s. Not traced |
| 21, 39 | Listeners lost their seats 5 s into a machine's deafness. Not traced |
