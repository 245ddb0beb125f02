# One host with no token could block a node's joins

**Found by** a reading of the code.

**How it showed.** The manual admitted it. In the simulation, 2,000 hellos a second with a nonsense token, or that do not even open, kept every honest listener out.

**Cause.** Hellos, token checks and TLS handshakes each waited in one queue, first come first served. Those that were turned away used up the turns, and made the doors hold everybody back. Hellos that claim to be a node's had 64 places in the same way.

**Fix.** `Suspects` keeps a balance for each host, of failures against passes, and those who are well behind share 500 checks a second and take no turns. A fair queue alone was rejected: the excess would still have used up the turns. A limit for each address was too, since a stadium has one. TLS has no failures to go by, so there hosts take turns.

**Cost.** One look in a table, which is empty as a rule, for each join; not measured. Honest clients behind the same address as a flood share its trickle.

**Test.** `FloodOfHellosTest`, `HandshakesTest`.

## With a good token

A host that showed one good token without end passed every check. Each of its joins also held a seat for 2.5 s, so a trickle of 500 a second would still have filled a small server.
A server now takes a token four times a second (`Repeats`). A repeat beyond that is refused before its signature is checked, holds no seat, and over UDP counts against its host as a failure.
A token is known by its signed part, since one can have many signatures, and is charged only once it has proved genuine, since that part can be guessed.
It costs each join one more SHA-256 of its token, on the voice thread. A host with hundreds of good tokens cannot be told from a stadium, and with more tokens than a server has seats it could simply sit in them all, however fairly joins were queued: `othersStillJoinAtOnceIfItHasMany…` is expected to fail.
