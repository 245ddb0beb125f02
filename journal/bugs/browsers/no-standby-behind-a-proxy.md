# A WebSocket listener behind a proxy had no standby

**Found by.** A model-run test with nginx and Chromium.

**How it showed.** With no `public_url`, a pause of its server cost 2,052 ms.

**Cause.** It dialled only the address that its server named, which lay behind the proxy. The proxy's test had been given `public_url` when that showed.

**Fix.** A ticket opens any server of the cell, so the client tries its own URLs too. Under a path prefix it does not call a bare IP address. A server refuses its own ticket, which would have unseated the listener. The same pause now costs 51 ms.

**Cost.** Such a standby has no reserved place, and may share a machine with the server. A client whose URLs all lead to one node has none; under a prefix that is so even if it could have reached the bare address.

**Test.** `socket-pair.test.ts`, `proxy.test.ts` in its first form, and `SocketListenerTest.keepsItsSeatWhenAProxy…`.
