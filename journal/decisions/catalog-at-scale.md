# The catalog at scale

With 100,000 rooms, a cell 150 ms from its brokers took 25 s to start, and a node said that it was ready while 5,900 versions behind.
After a power cut of the whole control plane, writes took 7 s to return.

## Ready only when caught up

A role was ready at any version above 0. While the history was short enough to be kept, a new role read it from the first entry on, so it was ready after one datagram.
It also answered `NO_SUCH_ROOM` for rooms that it had not reached, and judged its own drain by an old record.

Comparing with a neighbour's version is not enough, since the neighbour may be starting too: after a power cut, every member of the registry agrees on its last snapshot.
Asking the registry would keep a restarted voice server unready through an outage that audio survives. So pings carry one more bit, "caught up". It begins at the registry's
leader, and passes to each role that holds all that its sources claim. It stays when the sources go, and is lost when a claim has been out of reach for a second.

## The copy

The floor is in round trips. A room with a random name of 21 characters and a speaker takes 50 bytes, so 100,000 are 4,200 pages. At 32 pages to a round trip that is 20 s.
There is no signature to check, since a copy comes from a source that is trusted. A link and the first question take four round trips, a pace that doubles from 32 pages
takes six more for 2,200 packed pages, and so the floor of this design is 1.5 s.

Seconds in the simulation, which charges nothing for CPU, from the start of a bridge, a directory and a voice server until the voice server is current. Each row after the second leaves out one change.

| | 100,000 rooms | With 2% loss | With 1,000 entries a second | Through 20 Mbit/s | 15,000 rooms |
|---|---|---|---|---|---|
| Before | 19.6 | 26.0 | 39.3 | 21.5 | 8.1 |
| **Now** | 1.6 | 2.3 | 1.6 | 4.3 | 1.0 |
| A fixed 32 pages on their way | 10.4 | 11.8 | 10.4 | 15.8 | 2.2 |
| Not deflated: 5.0 MB for 2.5 | 2.0 | 2.5 | 2.0 | 7.1 | 1.1 |
| New entries not kept during the copy | 1.6 | 2.3 | 2.3 | 2.8 | 1.0 |
| A kept history is read rather than a copy | 1.6 | 2.3 | 1.6 | 4.7 | 8.1 |

Larger bursts were not built: a session's replay window is 64 datagrams, so on a path that reorders they would be dropped as replays. Nor was halving on loss, which at 2% settles near ten pages a round trip.
The price is paid on a thin link. Through 20 Mbit/s the pace overshoots and 1,600 datagrams were dropped, where the old way dropped one; audio that shared that link would lose some too, for those seconds.
The cap of 130 Mbit/s is far under a cell's egress. It is also the source's limit for each link, 12,800 pages a second, where 5,000 questions could draw 160,000 before.

A copy is packed once for all followers and unpacked away from the audio thread. It brings the last 1,024 sealed entries, or a bridge that had just started could not help a broker that lacks a fence.
A running role that falls behind still reads entries, 320 to a round trip, since a copy would replace every record on its audio thread.

### On real machines

The registry and the brokers had one machine, and the cell three of 8 cores, 150 ms away. The catalog had 100,000 to 106,000 rooms with a speaker each, and grew by 230 entries a second.
Seconds from exec, over three runs of e4b7786:

| | Its port answers | Ready |
|---|---|---|
| Directory members | 0.9 to 1.7 | 3.4 to 4.1 |
| Bridges | 1.2 to 1.8 | 3.7 to 4.3 |
| Voice servers | 1.3 to 2.3 | 5.1 to 5.5 |

Until then each said that it had not caught up. When it first said ready, each was 11 to 40 versions behind the registry, and once 78, going by readings of that a second apart; 17 are on their way at any time.

The simulation had missed that a voice server is a second hop, which costs CPU and no distance: its bridge unpacked the copy and packed it again. A role that starts now offers the bytes that it received.
On loopback and two cores, a running voice server was ready 0.94, 0.75 and 0.88 s after its bridge, and then 0.69, 0.56 and 0.62. That leaves the cell at about 5 s. It was not run on the machines again, so the aim is not shown.

## A power cut

The protocol's floor is small: two rounds of the [census](disk-rule.md) 50 ms apart, a vote, and three syncs (the vote, the leader's first entry, the write). That is under 0.2 s on one machine.
I expected to find timeouts, and found CPU. With a log of 700 rooms and 4,200 hand-offs, a member used 10 s of it before the first write: 4.6 in the compilers, 2.1 on the main thread, 1.5 in Ratis's start and TLS, and 1.1 in replay.

| Change | Why | Its share |
|---|---|---|
| `node` reads only its own options | picocli reflected on every command | 1.3 s of the timeline on one core |
| The JDK makes the API's TLS context | Netty's builder set up all of Bouncy Castle, and stretched a password | 0.7 s of it |
| The JMX server is made on another thread | Ratis waited for it before listening | 0.4 s of it, and only with a core to spare |
| A member that has had no leader stands at once | It waited out an election timeout after its gate had opened | up to 0.6 s, by the timers |
| The heap starts small | ZGC commits a 64th of the machine's memory before `main` | 0.4 s for 1 GB, timed alone |

The first four were read from the log of loaded classes and from Ratis's, and timed only together. The gate is unchanged. From exec of `stagecast node` to an acknowledged write, on a busy machine:

| Seconds | Before | The first four | All |
|---|---|---|---|
| A registry of one, on three cores | 4.4, 4.6, 4.4 | 3.5, 3.4, 3.1 | 2.9, 3.1, 2.8 |
| A registry of three, on three cores between them | 10.1, 10.2 | 8.5, 8.8 | 9.6, 8.4, 7.8 |

### Five more attempts

A group of three on one machine of 8 cores, with the same history. Five runs of each, in turn. Each row adds to the last that was kept.

| Attempt | Seconds to a write | CPU seconds a member | Kept |
|---|---|---|---|
| Before | 2.30 to 2.46 | 4.2 to 4.8 | |
| The log's TLS gets a key manager. Given a bare key, Netty built a key store for each context and stretched its empty password twice, as it once did for the API | 1.97 to 2.32 | 3.7 to 4.4 | yes |
| A snapshot after 500 entries, or after one for each 2 KiB of the last | 1.63 to 1.76 | 3.0 to 3.2 | yes |
| Loading BoringSSL, the curve's tables, JMX and gRPC on other threads while the cluster file is read | 1.61 to 1.79 | 3.0 to 3.3 | no |
| The quick compiler only | 1.25 to 1.40 | 1.7 to 1.9 | no: the same process may be a directory in a stampede, or lead 10,000 rooms |

The fifth was JDK 25's ahead-of-time cache, trained on this very start, and tried with one member on two cores. Under ZGC it gained nothing. Under G1 it took 1.75, 1.85 and 1.52 s beside 2.27, 1.91 and 1.63,
which does not pay for a second kind of cache and of collector.

We had dismissed frequent snapshots, since past answers soon make the state large. But replay costs by the entry, 0.2 ms in a cold process, and cannot begin before there is a leader, while a snapshot is read during Ratis's own start.
The price is a shorter log, so a member that was away for some seconds is more often sent a snapshot. The gain shrinks as the state grows: at 20 MB, up to 10,000 entries are still replayed.

`control-restarts.toml` follows the case that set the aim: 14 members start at once on 32 cores, which also carry 700 rooms and their clients, and every room has a call waiting.
It has only 500 listeners, to spare each run the sound check's 17 s; it was written with 1,400, and never run so. In alternating runs:

| | Seconds to a write | Hand-offs that took over 5 s |
|---|---|---|
| 975e6c1 | 9.1, 8.2, 6.7 | 279, 178, 100 |
| With the two changes, and the [barrier's rest](../measurements/ten-thousand-rooms.md#on-many-hosts) | 6.9, 5.1, 4.3 | 107, 69, 10 |

The host withheld much time from the first pair. Audio had no gap over 36 ms in any run. So 3 s is met by an idle group with cores of its own, and missed here.

## The exact rules in 0.4.0

The catalog is the registry's table of nodes, cells, broker slots and rooms. Every role holds every room, in about 100 bytes each, so nothing has to be looked up to admit a listener or to fail over.
A role takes new entries from its quickest source, and the others send only their version. A voice server asks only for the floors of the rooms that it carries. Each change raises the catalog's version
by one. A room's id, a grant and a slot's epoch are the versions that made them, so they only rise.

A role that starts fetches a compressed copy, at up to 130 Mbit/s. It has *caught up* once it holds all that its sources
claim, and one of them has caught up itself; that begins at the registry's leader. It stays so if its sources go away,
but not if it fails for a second to get a version that it has heard of. Until then the node is not ready, and answers
`UNAVAILABLE` for a room that it does not know. It answers so too while its sources bring no word of the registry's leader, which may be opening rooms beyond a cut.

A token names its room, and a name can be used again. So a role that has heard of a version which it lacks admits nobody until it has that version, and answers `UNAVAILABLE` if that takes a second.
A source tells even a follower that it cannot hear of each new version, and a bridge tells its voice servers what it lacks itself. Standbys and failover ask for none of this.
