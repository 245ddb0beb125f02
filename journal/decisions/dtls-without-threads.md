# DTLS without a thread for each handshake

## The problem

Bouncy Castle's DTLS blocks, so each handshake had a virtual thread, and a worker stood waiting for it so that new joins would queue behind it.
In a rush of 5,400 WHEP players on one core a handshake cost 2.0 ms, where its curves need 0.22. The rest was cold Java, and the compiler's work on that.
The thread also followed the real clock. So 17 classes of simulated tests had to run in real time, and slowed virtual time down until a handshake was done.

## The options

| Option | Finding |
|---|---|
| The BoringSSL in Conscrypt or in Netty's tcnative, which the release already has | Neither exports a DTLS or SRTP function. Apart from their JNI entry points they are linked shut |
| The JDK's DTLS engine | It can be stepped, but `use_srtp` is only a name in its table of extensions. An extension cannot be added from outside, since both sides sign the transcript |
| Bouncy Castle on a continuation | Not built. It needs a JDK-internal class, and leaves the 2 ms and the real clock |
| A server written by hand | A prototype took 0.5 ms. It had one role, refused RSA certificates, and would be our own security code |
| **The system's OpenSSL 3, on memory buffers, through FFM** | Chosen. It needs no compiler, and the distribution patches it |

The cost is that a voice server now needs `libssl.so.3`. It says so and does not start without it, and so does the install script. The release loses `bctls`.

## Repeats

OpenSSL's timer reads the real clock, and nothing in its API fires it by hand. A timer that is always due repeats in a loop until the library gives up. So the timer is set to 35 minutes, and `DtlsSession` repeats flights by its machine's clock.

To send the same bytes again is not enough. A server that has finished repeats its last flight only for a `Finished` whose record number is new. So the session numbers every record itself, and encrypts the two kinds that need it: `Finished` and the goodbye.
It already had the code to open such records, because the library's connection is freed as soon as the handshake ends. The library's own encrypted record never leaves, so no nonce is used twice.

A server's repeats are now looked at every 250 ms, with the rest of a connection's chores, so one comes up to that much later than it did.

## What it gains by itself

A warm server's side of a handshake takes 0.76 ms on a busy machine: 0.18 for the first flight, and 0.58 for the second. The curves are about 0.2 of that. Much of the rest is allocation and locking, probably in OpenSSL 3.0's decoder for the peer's certificate.

[A rush](../measurements/a-rush-of-browsers-again.md) is no shorter for it: 56, 63 and 51 s, against 55, 67 and 56.

The first version made the rush slower: 73 s, against 38. Left to its defaults, the library agreed with itself on P-384, which it computes in generic code, and a handshake took 2.7 ms. The curves are now listed, and the server's order wins.

The simulated WebRTC tests run in virtual time with all their limits. `DtlsSessionTest` went from waiting 20 s for one case to 43 cases in 3 s.
One thing in them is not seeded: OpenSSL draws its own keys, so a signature's length, and with it a flight's, differs by a byte or two between runs.

`web/test/dtls.test.ts` has real peers behind a path that loses flights: Chromium 156 with ECDSA and RSA certificates in both roles, speaking and listening, and ffmpeg in both roles with each flight lost in turn. Firefox, Safari and OBS were not tried, nor any OpenSSL but 3.0.19.
