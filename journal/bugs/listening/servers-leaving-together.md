# Servers that left together swamped those that stayed

## How it showed

When most of a cell's servers got SIGTERM, [real runs](../../measurements/fleet.md) lost one frame on idle cores, and up to 1,991 on starved ones.
A starved run that lost 557 logged each hole. Those sampled came 0.5 to 1.7 s after the signal, mostly beside frames that were 340 to 380 ms old. So audio had been held up until it was too old.

## The cause

Each server paced only its own drain, and a round over its seats takes 0.5 s. So within that time the servers that stayed got a handshake from every listener whose standby was leaving, and a move from every listener whose server was.
A listener that was asked before its new standby had answered could move to the old one, and then again.

In the simulation, 9 of 12 servers left under 200 listeners. Stalls of 200 ms in the servers or the clients lost nothing, nor did a round trip of 190 ms. A cost for each datagram that the stayers read did:

| Cost | Frames lost before | After |
|---|---|---|
| 0.7 ms | 0, with a gap of 115 ms | 0, with a gap of 94 ms |
| 1.0 ms | 49,237, with a gap of 9 s | 0, with a gap of 111 ms |
| 1.2 ms | 12,887, with a gap of 20 s | 76,109, with a gap of 11 s |

The last row is not mended. Those servers collapse even when the moves are spread.

## The fix

While several servers of a cell drain, a standby that is only draining is replaced at its listener's next ping, which spreads the handshakes over 3 s.
A listener is asked to move in its turn, within 5 s, and only once its standby stays and is not busy. After a third of the drain nobody waits. A drain of one server, or of a cell, has the pace that it had.

`tools/fleet/run 20 1 1500` on idle cores then lost nothing in two runs, with gaps of 120 and 65 ms, against 198 and 210 ms. The last server stopped after 5.7 s, against 1.8 s.
The test is `LeavingTest.manyServersThatLeaveTogether…`.

## Beside it

At half time a drain sent everybody who was left to another cell, even those whom it had not yet asked to move, and the SDK never went back on that. If the other cells were dead, they stayed on the draining server beside free seats.
Now a listener is sent away only after 2 s of asking, and only while its cell has no free seat. The SDK forgets the order 5 s after it was last given, which the SDK of 0.3.0 does not.
