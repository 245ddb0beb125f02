# A stall costs a browser no new connection

## The problem

[A full cell with browsers](../measurements/one-cell-with-browsers.md) collapsed before any fault. Its machines stalled for 50 to 300 ms at a time, browsers connected again, and each new connection took 2.4 ms from servers that were short of time.

The simulation had hidden most of it: RTP, TLS and the seating of a browser were free there, and the sockets' thread never stalled. With those costs and stalls, `scenarios/browsers-on-slow-machines.toml` shows the loop, and at `datagram_cost_us = 200` the collapse.

## Six ways from a stall to a connection

Each was found by printing why the drill's browsers dialled.

| Cause | Now |
|---|---|
| A standby tried to hand its players back once. If the owner stalled in those 60 ms, the standby kept them for good | It tries whenever a present owner has just answered a report. Reports carry the standby's clock, and marks echo it. An owner that cannot hear is never tried, which is what the single try was for |
| Absences that followed each other for 2 s ended in adoption, though the owner was alive | An owner keeps its players while it answers: at all if it is present, and within 60 ms if it is absent. It answers only while it has a feed and all its threads |
| A standby that was absent for 200 ms was no longer "preferred", so every status of that moment asked for a move | It is waited for 2 s, as an owner is |
| A stall of a second gave the link a new session. The standby then counted as forgotten for ever, although it was enlisted again | What counts is the server, and whether it has the keys again within 2 s |
| A server that stalled for 450 ms in a pause of speech sent no beacon on the socket, so the client took its own network for lost | Beacons are RTP padding, from whichever server plays |
| A standby that stalled during the browser's first checks was never reached, so the client connected again after 4 s | The standby seeks a browser, as it does after its own restart |

A WebSocket listener was named another standby after 200 ms of absence. That now takes 700 ms, and the client dials within 1.5 s instead of 2, so the last one is protected again no later.

## Moves that are needed

The server asks for them, 100 a second for each of its sending threads, and none while most of the cell is busy. The client then goes at once, since statuses are already spread over the second.
After a standby's death the last listener dials at 3.2 s, where it did at 4.2. The mean is 0.5 s later.

Those whose own server has died have nobody to ask, and still spread themselves over 3 s. In the full cell that is 300 connections a second for each lost server, or under one core of 160.

The first gate was `Standbys.haveTime`, which counts a lost standby as one without time. With only one other server nobody was ever moved. Only the test in Chromium showed that.

## What each step gained

200 browsers on eight servers, three quarters of them on the trace's worst machines, at `datagram_cost_us = 200`. Single runs with seed 2027. One handshake each would be 200.

| Build | Handshakes | Adopted | Worst gap | Delivered |
|---|---|---|---|---|
| Before | 740 | 524 | 10.4 s | 69.4% |
| Hand-backs are tried again, a standby is waited for, padding | 409 | 194 | 2.1 s | 97.8% |
| And an owner that answers promptly keeps its players, and the standby seeks | 217 | 17 | 0.40 s | 98.7% |
| And a present owner may answer late, and a new session is no loss | 214 | 14 | 0.57 s | 98.4% |

The 14 were on one server that gave no prompt answer for 2 s. At the scenario's own cost of 100 µs there were 249 handshakes before, and are 200 now. With 600 listeners of all three kinds, the 411 on WebRTC shook hands 683 times before, and 411 after the first step.

## Not built

| Option | Why not |
|---|---|
| Give a connection a new standby by trickling a candidate | It would end the moves of those who lose only their standby. But a cohort's former standby keeps its keys and its share of the indexes, so the rule that keeps nonces apart would need a third party |
| Pace moves by a window of those that are under way | It needs no rate, but a listener that never moves would hold its place |
| Move WebRTC listeners off a slow server, as apps are | Their standby covers them. A load balancer would also send them back there |

## Costs

- An owner that is late for minutes is covered for minutes, and both servers send.
- A silent room costs six packets a second for each browser. It used to cost six TLS writes and an order.
- The client reads its statistics about seven times a second in a silence. A browser that does not count padding asks its server once for each silence. Only Chromium was tried.
