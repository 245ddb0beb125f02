# A browser notices a change of network by asking

**Problem.** When Wi-Fi gave way to mobile, the browser client was silent for 3.4 to 5 s and said `connected`. Its only clue was a status that was 2.5 s overdue, and a WebRTC listener then trusted its standby for up to 3 s more.

| Option | Outcome |
|---|---|
| The browser's `online` or `navigator.connection` events | Not built. Not every browser has the latter, and neither tells of a path that dies further out |
| ICE's `disconnected` | Comes after 5 s or more |
| Beacons on every WebRTC listener's status socket | Not built: five more writes a second for each listener, all the time |
| Ask for a status when the audio stops | Chosen. It costs one status for each listener at the start of a silence, and no more than one a second |

The client comes back by WebSocket, which needs about four round trips where WebRTC needs seven or more, and then moves to WebRTC while the socket plays.

`web/test/roaming.test.ts` takes the address from Chromium's network namespace and gives it another. A proxy delays TCP by a round trip of 50 ms, and each new connection by two more, for TCP's and TLS's handshakes.
UDP is not delayed, nor is the caster's way to its second node.

| Client | Silence in 0.3.0 | Now |
|---|---|---|
| Listener on WebRTC | 3,952 ms | 848 ms of decoded audio, and 16 ms on the return to WebRTC |
| Listener on WebSocket | 4,928 ms | 784 ms |
| Caster | not measured | 475, 540 and 487 ms between frames |

**The risk.** All of a room's WebRTC listeners ask at once when the speaker stops. If the answers were late they would all reconnect, at the server's worst moment.
So each status says how long a round of answers may take, at 50 µs for each of the room's sockets. That figure is an estimate, and was not measured with a crowd. With 5,000 browsers on a server it adds 250 ms, which takes the silence just over a second.

**A wrong result.** The first run showed 6.7 s of silence. The test's recorder stayed on the first connection's stream, and each connection has its own.
