# A browser that heard nothing waited 5 s for a server that never answered

**Found by** a model's reading of the client, and then in simulated time.

**How it showed.** A WebSocket listener with no standby was silent for 5.55 s when its server froze. A monitor that could reach only one machine was deaf for 1.1 to 6.75 s at a change of network.

**Cause.** A client cannot tell a frozen server from a lost network, so either may be dialled in vain. The listener dialled its frozen server again.
The monitor was looking for a second machine, or resting between two such tries, and went on with that after its last connection had died.

**Fix.** If a WebSocket has not opened after a second, and nothing plays, the client opens empty sockets to up to three other servers. If one of those opens first, it dials that server at once. A rest after an unanswered try ends when the audio does.
A model-run test showed that a draining server then won each such race against one that took 1.3 s, so the client never got in. It now gives a try up in this way only once, until a connection is up.
The listener is now back after 1.45 s, and the monitor after 0.4 to 1.25 s.

| Option | Why not |
|---|---|
| Dial another server first | A named machine may be out of reach, which [cost a caster 5.5 s](three-rules-for-the-next-server.md) |
| Give the first try less time | On a slow network no try would succeed |
| Join at two servers at once | Each join can end the other's seat |

These were argued, and not built.

**Cost.** Up to three more TLS handshakes for each try that takes over a second. An offer for WebRTC still gets its 6 s, since it may be waiting for a seat.

**Test.** `doors.test.ts`: "a frozen server", "a second machine", "a quick server" and "on a slow network".
