# One lost host took both lanes of a tunnelled speaker

**Found by.** A model-run test of clients that restarted the doors in turn, and then paused a host with a door and a broker.

**How it showed.** Rooms whose caster had no UDP were silent for 5 to 10 s.

**Cause.** Tunnels were only kept off each other's door. Lane B's could go through the door beside lane A's broker, and `init` puts doors and brokers together.

**Fix.** While two tunnels have a door or a host in common, one moves each second to a safer door: best on its broker's own host, else on a host that the other lane does not use.

Not chosen: sending each lane through two doors. That needs no knowledge of hosts, but doubles the upload of the speakers with the worst networks, and a broker would see every datagram replayed.

That knew a host by the IP address that the client dialled. Behind a load balancer, a proxy or a second address, both lanes could still cross one host. Now a tunnel asks which node carries it, and is judged by the address that this node advertises.
While two tunnels meet, a gateway that has led to another address is tried again each second, and the new tunnel is kept only if it is safer.

**Left.** Nothing parts the lanes if every door that the speaker can reach is on one host, as behind a load balancer that always picks the same one for it.

**Cost.** A few more connections after a door's restart, and one attempt a second while no safer door can be had.

**Test.** `FallbackTest.noHostIsOnBothLanesPaths`, `.norIsOne…` and `.aLaneLeavesTheOthersHost…`.
