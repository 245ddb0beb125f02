# A repeated DTLS flight stopped ffmpeg's audio

**Found by.** A model-run test that lost one datagram of the handshake, or had a round trip of 300 ms.

**How it showed.** ffmpeg finished the handshake, and then sent almost nothing.

**Cause.** ffmpeg stops sending when a DTLS record arrives after its handshake has ended. The node sent a flight as several datagrams, so ffmpeg could finish in the middle of a repeat, and it repeated after 250 ms, so a far encoder always got one.

**Fix.** A flight is one datagram. Towards a passive offer, such as ffmpeg's, the first repeat waits for the second that RFC 6347 advises. If ffmpeg's own last flight is lost, the node must repeat, and ffmpeg still stops.

**Cost.** A lost handshake datagram costs such an encoder 1 s, not 250 ms.

**Test.** `DtlsSessionTest`, for the one datagram. The timer was checked only with ffmpeg itself.
