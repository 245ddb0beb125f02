# The released players, and first audio on each kind of network

All of this ran on two to four cores of a busy 32-core virtual machine, in network namespaces whose links have no delay. Nothing ran on a phone.
On a real link, a tunnel's new handshakes add several round trips to a join and to a change of address.

## Through a killed server and a change of address

`./stagecast test players --timed` builds both examples in an unpacked release, as the manual says. They play `stagecast speak`'s speech from a cluster of 14 processes that `init` laid out, with TLS.
The figure is the longest time between two audible blocks of 10 ms. Concealment can hide up to 120 ms more, so a timed run allows 380 ms where the promise is 500.

| Player | Killed server, ms | New address, ms | From the process's start to sound |
|---|---|---|---|
| Java, by UDP | 20, 14, 17, 21, 17 | 23, 17, 15, 15, 16 | 1.0 to 2.9 s |
| C, by UDP | 22, 12, 16, 12, 15 | 19, 22, 14, 18, 14 | 0.12 to 0.16 s |
| Java, by tunnel | 19, 19, 15, 15, 17 | 35, 80, 18, 54, 29 | 2.2 to 4.9 s |
| C, by tunnel | 11, 13, 18, 16, 18 | 12, 14, 15, 16, 20 | 0.87 to 0.94 s |

The first run had four cores, and the others two. Java's last column includes starting a JVM on the cluster's cores, and was not broken down.
An earlier gap of 733 ms in the C example by tunnel did not come back.

To check the instrument, the link was held down for 700 ms before the change. It then read 588 to 689 ms, and the run failed.
Two runs before these five failed in the trial's own use of `cluster check`, before any player had started.

`./stagecast test android --timed` causes the same two faults for the released library, but only by UDP. It counts concealed sound as part of a gap. It ran once.

| API level | Killed server | New address |
|---|---|---|
| 26 | 50 ms | 35 ms |
| 35 | 132 ms | 23 ms |

## First audio

`AnyNetworkTest` prints the time from opening a speaker and a listener in a new JVM to the first frame. The JVM has started by then, and has loaded its trusted certificates.
1.5 s is required. Each case also gets a standby. "Before" is one run without [the fix that these runs led to](../decisions/both-ip-families.md#a-door-that-answers-and-names-what-cannot-be-reached).

| Network | Way | Before | Five runs after |
|---|---|---|---|
| IPv6 behind NAT64, IPv4 cluster | UDP | 0.36 s | 0.44 to 0.61 s |
| The same, with a prefix that cannot be found | Tunnel | Nothing in 20 s | 0.66 to 0.91 s |
| IPv4 only, nodes that talk IPv6 and name both families | UDP | | 0.31 to 0.51 s |
| IPv4 only, doors that answer and name only IPv6 | Tunnel | Nothing in 20 s | 0.62 to 0.90 s |
| Both families, with IPv4 dropped silently | UDP | | 0.34 to 0.62 s |
| The same with no UDP, so a name's first address is lost | Tunnel | 1.22 s | 1.09 to 1.47 s |
| UDP to the doors but not to the brokers | Tunnel for the speaker | 3.78 s | 0.92 to 1.06 s |

Chromium with no IPv4 address had its first WHEP packet within 0.39 to 0.57 s in five runs of `ipv6.test.ts`, and heard its standby after a kill. That phone has a default route.
Five earlier runs read 1.4 to 2.8 s, because they did not wait for the caster to start.

When Wi-Fi gave way to mobile, browser listeners were silent for 720 to 864 ms, and casters for 492 to 614 ms. Those are five runs of `roaming.test.ts`, which gives TCP a round trip of 50 ms.

## The scenarios

`./stagecast drill fuzz scenarios/far-phones.toml scenarios/bad-links.toml --seeds 50`

| Scenario | Seeds that failed | Worst figures |
|---|---|---|
| `far-phones` | 0 of 50 | Every listener played every frame. The longest gap was 50 ms |
| `bad-links` | 0 of 50 | A gap outlasted its outage by a round trip and 94 ms, where 100 is the limit |

Seed 79 of `bad-links` still fails with 272 ms, and has not been traced.
