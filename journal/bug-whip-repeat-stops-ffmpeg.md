# A repeated DTLS flight stopped ffmpeg's audio

**Found by.** A model-run test that lost one datagram of the handshake, or had a round trip of 300 ms.

**How it showed.** ffmpeg finished the handshake, and then sent almost nothing.

**Cause.** ffmpeg stops sending when a DTLS record arrives after its handshake has ended. The node sent a flight as several datagrams, so ffmpeg could finish in the middle of a repeat, and it repeated after 250 ms, so a far encoder always got one.

**Fix.** A flight is one datagram. That mends the loss of the node's flight.

**Still open.** ffmpeg stops if its round trip is over 250 ms, or its own last flight is lost. Waiting the second that RFC 6347 advises before a repeat mended the far link. But the browser test of a hand-off, which runs on nodes that have just started, then heard nothing in 3 runs of 4, against none of 2 without the wait. The cause was not found, and the wait was taken out.

**Cost.** None.

**Test.** `DtlsSessionTest`.
