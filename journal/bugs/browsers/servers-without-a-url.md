# Browsers were given servers that they could not reach

**Found by.** Model-run tests in Chromium, beside servers that had joined with no certificate.

**How it showed.** A WebSocket listener had no standby, and was silent for as long as its server was frozen. A browser caster was told of no other machine. A draining server answered 503 for half of the rooms, beside two idle servers.

**Cause.** Each of three places first chose among all servers, and only then dropped those with no URL.

**Fix.** Each chooses among the servers that pass `Signposts.hasUrl`. The door and the standbys take that test as an argument, so their own rules for spreading still hold. Filtering the door's answer would not do, since it names only three servers.

**Cost.** A redirect builds its own map of the cells, which is one pass over the nodes.

**Test.** `UnreachableServersTest`.
