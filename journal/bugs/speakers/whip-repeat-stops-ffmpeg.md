# A repeated DTLS flight stopped ffmpeg's audio

**Found by.** A model-run test that lost one datagram of the handshake, or had a round trip of 300 ms.

**How it showed.** ffmpeg finished the handshake, and then sent almost nothing.

**Cause.** ffmpeg stops sending when a DTLS record arrives after its handshake has ended. The node sent a flight as several datagrams, so ffmpeg could finish in the middle of a repeat, and it repeated after 250 ms, so a far encoder always got one.

**Fix.** A flight is one datagram. That mends the loss of the node's flight.

That left a round trip of over 250 ms, and the loss of ffmpeg's own last flight, which it never repeats. Waiting the second that RFC 6347 advises before any repeat mended the far link, but a browser test on new nodes then heard nothing in 3 runs of 4, for a cause that was not found.

Now only the node's last flight waits: for the time that its hello took, and 400 ms. The node knows the keys once it has written that flight (RFC 7918), so the first packet that opens under them secures the connection, and ends the repeats.
With real ffmpeg behind a relay, at round trips of 0 to 600 ms and with each flight lost in turn, all ten cases were heard whole. 0.2.0 was silent in six of ten.

**Left.** A later test lost all that ffmpeg sent for 1.2 s from its last flight. The node repeated its own, and ffmpeg hung. To the node that looks just like the loss of its own flight, which only a repeat mends.
A longer wait only moves the limit. The cure is in ffmpeg.

**Cost.** If the node's last flight is lost, it is repeated after 750 ms, where it was after 250.

**Test.** `DtlsSessionTest`. Its `norDoesOne…` shows what is left, and is expected to fail.
