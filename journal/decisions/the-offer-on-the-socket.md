# A listener's offer goes on its status socket

## The problem

The browser client posted its offer, after a CORS preflight, and then opened a socket to follow the session. That is two TLS connections, and a third for the `DELETE`. The second is over a third of a join's floor of 1.34 ms.

Each try also made an `RTCPeerConnection` first. Chromium allows a page 500, and counts closed ones until it has collected them. A page of 48 listeners used them up in an outage of 35 s, and so did a few hundred quick changes of room. The client took the exception for an unreachable server, and stayed on WebRTC.

## The choice

`/v1/play` takes the token and the offer in a socket's first text, answers, and then follows the session. `!leave` takes the place of the `DELETE` while the socket lives.
The peer connection is made only once the socket is open, so a try that reaches no server makes none. If the browser refuses one all the same, the listener turns to WebSocket and stays there until that fails.

To keep one peer connection for the next try was the other way. But a used one has another server's ICE and DTLS state, and a move needs two at once.

Speakers still post to WHIP. They are few, and each has a WebSocket beside it. `/v1/whep` and `/v1/follow` are unchanged, for stock players and released clients.

## What it gains by itself

`web/test/offers.test.ts` shows in Chromium that a listener joins and leaves with one connection and no request, that four failed tries make no peer connection, that a page with none left is heard by WebSocket, and that the last of 600 quick changes of room is heard.
The server's saving was not measured: the benchmark's players are stock ones, and the drills have no listener that uses `/v1/play`.

## Costs

The offer is made after the socket has opened, not before the call, but the preflight's and the second connection's round trips are gone. The token and the offer must fit in a message of 8 KiB. A new client needs a new cluster.
