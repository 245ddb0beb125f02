# One lost host took both lanes of a tunnelled speaker

**Found by.** A model-run test of clients that restarted the doors in turn, and then paused a host with a door and a broker.

**How it showed.** Rooms whose caster had no UDP were silent for 5 to 10 s.

**Cause.** Tunnels were only kept off each other's door. Lane B's could go through the door beside lane A's broker, and `init` puts doors and brokers together.

**Fix.** While two tunnels have a door or a host in common, one moves each second to a safer door: best on its broker's own host, else on a host that the other lane does not use.

Not chosen: sending each lane through two doors. That needs no knowledge of hosts, but doubles the upload of the speakers with the worst networks, and a broker would see every datagram replayed.

**Left.** A host is known by its IP address. Doors behind a load balancer, or known only to a proxy, are parted by door alone, as before. The script that found the bug gave every node one
address, which no client can tell apart; it was run again with an address for each host.

**Cost.** A few more connections after a door's restart, and one attempt a second while the only safer door is down.

**Test.** `FallbackTest.noHostIsOnBothLanesPaths` and `.aLaneLeavesTheOthersHost…`.
