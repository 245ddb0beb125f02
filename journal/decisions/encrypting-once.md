# Encrypting once for many listeners

A key that a room shares lets any listener forge audio to the others. A key for each costs a cipher for each delivery.
We encrypt a body once for a wave of up to 128 listeners, hash it once, and give each copy a SipHash tag of that hash
under a key of that listener alone.

Thread CPU time for one delivery, without the send. Three warm rounds of 128,000 on a busy shared machine, JDK 25;
`Comparisons` at e873d35.

| Body | Once, and a tag for each | ChaCha20-Poly1305 for each (our `Aead`) |
|---|---|---|
| 115 bytes, one frame | 81-83 ns, no allocation | 1,421-1,445 ns, 1,064 bytes allocated |
| 325 bytes, three frames | 89-90 ns, no allocation | 2,462-2,563 ns, 1,064 bytes allocated |

The loser is the sessions' plain Bouncy Castle code; a kept AES-GCM cipher for each listener would narrow the gap, and
was not measured here. The price of the winner is a 64-bit tag, where each guess costs a forger a datagram, and that a
removed listener who can also tap another's link can read that room's audio from that server.
