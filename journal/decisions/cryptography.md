# The choice of cryptography

## The problem

Audio is encrypted on every hop, nodes authenticate each other, and nothing that a listener knows may let it speak or
forge audio. Two rates make that expensive: 250,000 deliveries a second on each voice server, and 1,700 fresh joins a
second on the same server in a stampede. The SDK must also run on Android, and every role must run in a seeded simulation,
which rules out any library that owns a socket, a thread or its own randomness.

## Costs

Thread CPU time on one core of an AMD EPYC (Zen 5), Temurin 25, Bouncy Castle 1.87. A plain loop, five rounds, the range
of the last three. Messages are 120 bytes, and the AEADs change key on every call, as a server's would.

| Operation | µs | Bytes allocated |
|---|---|---|
| ChaCha20-Poly1305, Bouncy Castle | 0.79-0.81 | 1,064 |
| ChaCha20-Poly1305, JDK | 0.83-0.84 | 2,312 |
| AES-256-GCM, JDK | 0.64-0.65 | 1,672 |
| SipHash-2-4 of 32 bytes, Bouncy Castle | 0.04 | 0 |
| Ed25519 sign, Bouncy Castle | 27-28 | 2,805 |
| Ed25519 verify, Bouncy Castle | 66-70 | 7,434 |
| Ed25519 verify, JDK | 509-512 | 52,883 |
| HPKE receiver and export (X25519), Bouncy Castle | 80-81 | 9,344 |
| The curve operations of a Noise NK responder, Bouncy Castle | 155 | 4,272 |
| Making a ticket | 1.7 | 2,296 |

## Decisions

**The handshake is HPKE against a key that lasts as long as the server's process.** Noise NK was the first thought, but it
costs the server twice as much, and we knew of no Java library for it that is kept as well as Bouncy Castle. DTLS was out:
Bouncy Castle's API blocks, and a flight of certificates does not fit one datagram. What we give up is forward secrecy
within one run of a server: whoever reads its memory can decrypt handshakes recorded since it started. The key is never
written down, so a stolen disk or credential file opens nothing recorded.

The price of having no server randomness in the keys is that a replayed hello would derive the same keys and reuse
nonces. The cookie closes that: it binds the hello to one address and at most 20 s, and the server remembers the session
numbers of that window.

**One handshake serves nodes, speakers and listeners.** Only the hello's body differs. A standby is opened with a ticket
instead of a key exchange, since otherwise every join would cost two.

**Sessions use ChaCha20-Poly1305 from Bouncy Castle.** AES-GCM is a fifth faster here, but sessions carry a few percent of
the traffic, and one implementation that behaves the same on Android and in the simulation was worth more.

**Audio to listeners is encrypted once and tagged for each.** An AEAD for each listener would be 0.8 µs and a kilobyte of
garbage a delivery: 20% of a core and 266 MB/s at the target load. A room key alone lets any listener forge audio to the
others. A signature on each frame stops that, but costs each listener 67 µs a frame. A 64-bit SipHash tag under each
listener's own key costs 0.04 µs and nothing to collect.

**Tokens are signed with public keys only.** A shared HS256 secret would verify in a few microseconds, but every voice
server would hold it, and a bad cell could then mint itself an admin token. We pay 67 µs a join instead.

**Ed25519 comes from Bouncy Castle.** We expected the JDK's to be as fast. It is 7.5 times slower, which alone would have
taken 87% of a core in a stampede.

## Later: sessions without garbage

A session's messages carry every frame between servers, and the library's AEAD made 1,064 bytes of garbage for each: it cannot be given a new nonce without new parameter objects. `Aead` now joins
Bouncy Castle's ChaCha block function and its Poly1305 itself (df07a2e), and allocates nothing. It also checks the tag before it decrypts, which the library does not.

For 330 bytes, the library's stream took 1.10 µs, six calls of its block function 0.72, and the JDK's vectorised cipher 0.33. The JDK's needs new objects for each nonce, and Android 26 lacks it.

That makes two constructions of our own from library primitives, this and the edge's `GcmSealer`. Each is tested against its specification's vectors (RFC 8439 sections 2.4.2 and A.5; cases 1 to 4 of the GCM paper),
and against the JDK at lengths up to a whole datagram. `GcmSealer` needed no change, and has since [given way to BoringSSL](webrtc-packing.md#a-full-core-that-was-not-full).

## Later: native curves on voice servers

A join needs one key agreement, one verification (the token, or the receipt in its place) and one signature. They were over half of its cost, and slower still on a server that had just started.
[Native curves were once left out](simulated-listeners.md#the-lag-was-the-order-of-work-not-its-amount), since it seemed to take two libraries. Conscrypt has all three operations, for x86-64 and arm64 in one jar.

Thread CPU time in µs, warm, on a host with more work than cores, so compare only within the table:

| | X25519 | Ed25519 verify | Ed25519 sign | A join |
|---|---|---|---|---|
| Bouncy Castle | 111 | 117 | 59 | 287 |
| **Conscrypt 2.9.0 (BoringSSL)** | 44 | 80 | 22 | 146 |
| Amazon Corretto Crypto Provider 2.5.0, with Bouncy Castle's X25519 | 111 | 53 | 25 | 189 |

Neither library's HPKE would do: Bouncy Castle's takes no other curve code, and Conscrypt's has no export-only suite. So `Exchange` spells out the key schedule of RFC 9180, and is tested against Bouncy Castle's at both ends.
Nothing changed on the wire. The library takes 70 ms to load, so the warm-up thread loads it and then swaps it in. ES256 and RS256 tokens are still checked in Java.

`bench joins` with the server on one core of the same crowded host, one run of each build with each rate twice. The second build also has [the change to admission](a-flood-of-joins.md#a-rush-is-not-a-full-server), which should not matter at 1,000 a second.
The rush scatters with the host's load, and proves little.

| | CPU a join at 1,000 a second, µs | Offered 3,000: joins a second | CPU a join, µs |
|---|---|---|---|
| Bouncy Castle | 590, 572 | 2,670, 1,660 | 373, 603 |
| Conscrypt | 440, 410 | 2,773, 2,505 | 339, 382 |

**What is left.** The aim was 200 µs. In a profile at 1,000 joins a second, these three operations were 30% of the server's CPU. The voice thread was 39%, over half of it in the kernel: at that rate it is woken for each datagram and each of a worker's results.
Only a rejoin by ticket would go below the 146 µs. It was not built, and would not help the drills' stampede, whose clients start afresh. The round trips are unchanged. [A later look](../measurements/the-cost-of-a-join.md) found a larger cost in the compiler.
