# DNS names are recorded, and a missing hairpin is emulated

## Names

The catalog, Raft's membership and the TLS certificates all hold IP addresses, so a change of address is an operator's step whatever the file says. If each node looked names up as it started, an outage of DNS, or the deleted name of one lost host, would stop every start. A host's own name also often resolves there to a private or loopback address.
So `keys issue` looks names up once, and records them in a file that goes to the hosts.

## A NAT with no hairpin

Roles dial each other at their public addresses, also within one host. Behind a NAT that does not turn such traffic round, no node became ready.

| Option | Result |
|---|---|
| Always send to loopback what is meant for the host's own public IP | Not built. It would break containers that share a public IP but no network namespace, which work today |
| Dial both addresses | Not built. It would have to be added to links, the canary, the edge's speakers, mixers, tunnels and Raft, each in its own way |
| **Send one datagram to the node's own public address as it starts. If three do not come back, redirect that IP for the whole process** | Chosen. One rule covers every socket, and nothing changes where the hairpin works. Without one, a start takes 0.3 s longer |

Ratis keeps the public addresses in its log, and only its connections are redirected.
