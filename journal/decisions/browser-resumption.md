# A browser's resumption, and its change of room

## The problem

A page that was reloaded joined as a newcomer, waited 3 s again for UDP that it had already found blocked, and needed a new click to change rooms.

## What a resumption holds

| Part | Decision |
|---|---|
| The receipt | Kept, and [marked as restored](restored-app-is-a-new-device.md). It puts the join ahead of newcomers, and excuses an expired token |
| A ticket, as in the SDK | Left out. It saves the SDK a key exchange, but a browser must do TLS and DTLS whatever it shows |
| The server's URL | Kept only as a choice among the URLs that the application gives. Otherwise stored text could direct the token anywhere |
| The last mark | Left out. The listener plays by WebSocket only what was captured after it began, which already excludes every frame at or below the mark. A mark from a cluster that was made anew would silence it for good |
| Whether UDP was blocked | Kept as a first guess. The listener tries WebRTC once the socket plays, since the network may have changed |

## A change of room

| Option | Verdict |
|---|---|
| A new connection, with the same audio element, URL and transport | Chosen |
| Always begin by WebSocket, which needs fewer round trips, and then move to WebRTC | Not built. A third of a final changes rooms at once, and this would double their joins |
| Keep the WebRTC connection, and move the player to a cohort of the other room | Not built. It would save the handshakes, which are most of a join. But the two cohorts have other indexes and perhaps another standby under the same SRTP keys, so it needs a new argument that no nonce is used twice |

So a crowd of browsers changes rooms only as fast as [it can join](a-rush-of-browsers.md).
