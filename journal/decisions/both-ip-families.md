# Reaching a phone that has only one IP family

**The problem.** A phone behind NAT64 got no frame from an IPv4 cluster. Its resolver made up an IPv6 address for the door, the door answered by UDP and named IPv4 servers,
and that one answer told the fallback that UDP worked. An IPv4 phone fared the same at an IPv6 cluster. A tunnel dialled only a name's first address.

## How a client learns the right address

| Option | Result |
|---|---|
| Both addresses in every route and standby's advice | Not built. A route may be no longer than its question, 400 bytes, and IPv6 referrals already fill that. Old clients would gain nothing |
| A datagram that asks a server for its addresses | Not built. It is two more datagrams for each session, in a stampede too, for a change of family that most never see |
| **Answer in the family by which the client came** | Kept. No listener's message changes. The race between the families happens once, at the doors |

A phone that changes family in mid-show holds addresses that it cannot reach. The platform says "no route" at once, so a tunnel opens at once, and its greeting names the server's addresses in both families. UDP is then tried at those.

**A wrong guess.** I expected the same rule to serve speakers. But each broker's status names both brokers, and a speaker redials when an address changes. With one lane in each family it would have redialled for ever.
This was found by reading. The status now names both addresses, and a speaker keeps a line that leads to either.

## When to tunnel

"A destination that is silent for 1.5 s" is the obvious rule, and is dangerous: when a cell dies, 200,000 listeners would each begin a TLS handshake with the servers that must seat them.
So a server that has answered before gets a tunnel only when all are silent, and one that never has gets it after 3 s. The drills' listeners have no fallback, so no drill has measured this.

## Figures

`AnyNetworkTest`, one run on a busy machine. The time is from opening a speaker and a listener in a cold JVM to the first frame, over a link with no delay.

| Network | First audio |
|---|---|
| IPv6 behind NAT64 (tayga), IPv4 cluster, no TCP | 0.64 s |
| IPv4 only, nodes that talk IPv6, no TCP | 0.42 s |
| Both families, with IPv4 dropped silently, no TCP | 0.62 s |
| The same with no UDP either, by tunnel | 1.83 s |
| UDP to the doors but not to the brokers | 3.86 s |

A change from IPv4 to IPv6 in mid-show, of speaker and listener at once, cost a gap of 439 ms.
