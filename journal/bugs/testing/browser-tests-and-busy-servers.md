# Browser tests could fail when a server was busy for a moment

**Found by** a model's reading of `web/test/packing.test.ts`. It has not been seen in CI.

**How it showed.** With a build whose server turned each participant's first join away, that test waited in vain for the player's report at that server.

**Cause.** A server that is late, or has been busy for 120 ms, sends a newcomer to a neighbour. Many tests took the listener to be at the server that it had called, and then killed, paused or asked that one.

**Fix.** The relay is unchanged. Such tests ask again until the listener is seated there, before any fault begins: `Studio.listenAt`, `Visitor.listensAt`, and a stock player that follows no redirect. A bare client asks again after `overloaded`.
Two tests in `relay.test.ts` that name the server after a failover accept either survivor of its cell.

**Cost.** None.

**Test.** The files `packing`, `relay`, `sockets` and `proxy` pass with that build.
