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

## Where a tunnel's time went

With IPv4 dropped and no UDP, each new tunnel found that out afresh. A door that is reached by tunnel names IPv4 servers, so the next tunnel waited 250 ms or more at an IPv4 gateway,
was passed on by name, and waited 250 ms again. Tunnels now begin in the family that has just worked. What is left is the 500 ms wait for UDP, one door round, and TLS in a cold JVM.

| First audio by tunnel, on a busy machine | Range | Over 1.5 s |
|---|---|---|
| Both families work | 0.97 to 1.42 s | 0 of 6 |
| IPv4 dropped, before | 1.42 to 3.13 s | 5 of 8 |
| IPv4 dropped, after, with the machine less busy | 1.07 to 1.43 s | 0 of 8 |
| IPv4 dropped, before, in runs that alternate with the next row | 1.32 to 1.69 s | 2 of 10 |
| IPv4 dropped, after | 0.99 to 1.26 s | 0 of 10 |

## Needless tunnels after the loss of a cell

A cell was killed while the other had seats for only 10 of 14 listeners. In 25 s the four who waited made 164 TCP connections, 21 of them to live servers.

| Change | Attempts | To live servers |
|---|---|---|
| A question counts for 500 ms of silence at most, since the client then only pauses. This was the first guess | 153 | 18 |
| Also, a server that was silent already when another answered does not count towards "all are silent" | 0 | 0 |

Between two searches a listener asks only its dead server, which looked like a network without UDP.

## A door that answers, and names what cannot be reached

Two of the reported cases had no test, because the tests gave the cluster both families or the phone its NAT64 prefix. Without those, the client heard nothing in 20 s.
It opened a tunnel at once, since the server had no route. But a server that is itself a door was always dialled at its own address, which is the one without a route.
Now the first try for such a server is in the other family, and later tries alternate between the families of its name. `GatewaysTest` has both rules.

A speaker whose doors answered and whose brokers did not was heard after 3.8 s, where 1.5 s is required.

| Option | Result |
|---|---|
| Give every destination that has never answered 0.5 s | Not built. A crowd's handshakes can queue for that long, and each would then add one of TLS |
| Give every such broker 0.5 s | Not built. A spare that takes over thousands of rooms is slow to answer them all |
| **Give brokers 0.5 s until one has answered on this network** | Kept: 0.9 s. A broker's answer shows that their ports are open, which a door's does not. `BlockedPortTest` |

[The runs](../measurements/released-players.md) have each case's first audio.

## The exact rules in 0.4.0

It starts at the *doors*, the voice servers that the relay URL names, and tries them in [both IP families](../../docs/configuration.md#both-ip-families), 130 ms apart.
If an IPv4 address has no route or is silent for 250 ms, it also tries the network's NAT64, whose prefix it learns from `ipv4only.arpa`.

Where UDP is blocked, it opens a *tunnel* over HTTPS, through a door or another server that it knows. It tries UDP again every second, and returns to it when it works.

| It opens a tunnel to a server when | After asking for |
|---|---|
| The platform has no route to it | no wait |
| No server has answered by UDP since the client started | 0.5 s |
| It is a broker, and no broker has answered by UDP on this network | 0.5 s |
| No server answers by UDP any more | 1.5 s |
| It has never answered by UDP, though others do | 3 s |
