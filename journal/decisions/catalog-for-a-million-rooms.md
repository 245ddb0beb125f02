# The catalog for a million rooms

## The problem

Every role held every room as objects, at 270 bytes or more each, and applied every change of every floor. Every source pushed every entry to every follower.
Each bridge reported each batch through three room servers, and brokers named every floor holder to every member twice a second.
A snapshot or a whole copy walked all rooms on the role's thread, which stalled a leader with 1,000,000 rooms for up to 362 ms.

## Who holds which rooms

| Option | For | Against |
|---|---|---|
| Cells hold only the rooms that they carry, and ask brokers for others | No long tail in any cell | Any server is a door, so most first questions would cross to a broker. A listener of a lost cell resumes where its room is not carried, just when links are in doubt |
| Bridges hold all, and voice servers ask them | Voice servers hold nothing for other rooms | Doors, tickets, standbys and removals all judge a room without waiting. Each would need a second, waiting path, and a rule for a bridge that does not answer |
| **All hold every room, packed. Voice servers hold only the floors that they need** | Nothing that admits a listener waits, so joins and failover need the registry no more than before | About 90 MB a role for 1,000,000 rooms. Creations and ends still reach every server |

Only the last was built. Floors are nearly all of the changes, and a voice server uses one only to say who is speaking.

Bridges keep getting every entry. A vote names a version, and counts only at a broker that has it. With the registry down, the voting bridge may be the only node that can supply the entries between.
So leases, versions and the barrier mean what they did, and the models did not change.

To filter floors at the bridge, it would need each server's set of rooms, kept right through loss, reordering, restarts and changes of source. A change that was left out just before the bridge heard of the room would be missed for good.
Instead the bridge sends all servers the same ids, three or four bytes a change, and a server asks for the floors that it follows. That is not quite no work: 50 small datagrams a second.

## One source

A follower tells a source that brings only duplicates to send just its version, and asks again when that version stays ahead for 20 ms. No failure detector is involved.

Three things had to change with it, since the copies from other sources had been hiding them:

- One gap was repaired for each round trip, which cannot keep up with 1% loss at 900 datagrams a second. An ask now lists every gap.
- An answer was at most 16 datagrams, less than a busy registry makes in a round trip. It is now 256.
- A bridge told its servers whenever it was behind. It is now often behind for a millisecond, so it says so only after the 20 ms.

**A wrong guess.** We took it that a version is as good as the entries for keeping a stale server from seating somebody. But a join that was already waiting for its feed did not look again.
After a cut, the bridge that was not the source could report the feed first. `StaleCatalogTest` found it, and such a join now waits while any bridge is ahead.

## What each change gained

`ControlTrafficTest`: 50 cells, 11 brokers a lane, 500 hand-offs a second, simulated. Each figure is for the busiest node of its role, in a second.

| Change | Figure | Before | After |
|---|---|---|---|
| Paced reports, through one room server at a time | Datagrams into a member, one region | 153,717 | 12,705 |
| | The same, five regions | 147,514 | 22,259, and 18,112 once the barrier's messages shared datagrams |
| One source | Datagrams and bytes into a bridge | 7,064 and 875 kB | 590 and 70 kB |
| | Into a broker | 9,245 and 1,071 kB | 1,841 and 144 kB |
| One source, and ids for floors | Into a voice server | 296 and 100 kB | 206 and 13 kB |
| Floors every 20 ms, not 10 | Into a voice server | 206 | 150 |

Of the 18,112, brokers' answers to questions that the leader repeats within a round trip are 7,300.

**The price** is the pacing. With 50 cells in one region a quiet hand-off takes 33 ms, where it took 4. Across five regions it takes 776 ms, where it took 747.
When a source dies, its followers are up to 70 ms and a round trip late, once.

## The census

A speaker is named three times when something changes, and otherwise in turn, 250 to a call. A hand-off is no change, since the registry knows the floor. A broker of 5,000 holders so sends 500 lines a second, where it sent 10,000.
A member looks at each call only at speakers who are new, in doubt or behind an edge, and at 2,500 others in turn. The price is that a room's bit rate in the overview can be that broker's whole turn old, here 10 s.

## Packed rooms

A room is one byte array, found through two sorted lists that are cut into runs which never change. A frozen copy takes one pointer for each run.
With 1,000,000 rooms whose names and speakers are UUIDs, in one process on a busy machine:

| | |
|---|---|
| The whole state of a member | 262 MiB |
| Freezing the catalog for a snapshot | 0.6 ms |
| Freezing the other tables, which do not grow with the rooms | 42 to 125 ms. It was 71 to 204 before the recent writes were kept in an array |
| Writing the snapshot, on another thread; reading it | 1.1 s; 1.6 s |
| A restore, which fences every room | 13 s on the member's thread, and 554 MiB |

The default budget stays worst-case: it sets 128 bytes aside for each room's speaker, and every role must have the heap for two catalogs.

## What the first run on real processes found

`bench catalog` opened its 1,000,000 rooms, and then no hand-off finished. Both brokers had stopped following the catalog at about 240,000 rooms.
A broker kept a record for every floor holder, connected or not, and visited them all twice a second. Packed rooms made each visit dearer.
Now no timer visits a holder who is away, and one who never connected is forgotten like any speaker who has left.

## The second run

`./stagecast bench catalog`, once, with all nine nodes and the callers on four cores of a very busy machine, and with soft heap limits of 1,300 MiB for members and 500 for other nodes. It listed all 1,000,000 rooms with their holders at the end.

| | Voice server | Bridge | Directory | Broker | Member |
|---|---|---|---|---|---|
| Live heap, MiB | 101 | 150 | 155 | 156 | 245 |
| Restart, s | 13.8 | 19.3 | 15.6 | 16.3 | 10.9 |

With 30,000 rooms the same nodes restarted in 2.3 to 5.7 s. A whole copy is packed, sent and unpacked one after the other, so the next step is to overlap those.

Of 2,000 hand-offs offered a second, 1,437 were done: p50 87 ms, p99 2.0 s, the worst 5.1 s. The leader's worst stall was 537 ms. These cores cannot tell a snapshot's share of that from starvation.

The voice thread was 2.72% busy, and 2.33% when idle, so other rooms' hand-offs took 0.39%. With 30,000 rooms and about 950 hand-offs a second they took 0.53%, and 2.24% before this design.

## Sizing beyond one cluster

### Half a million rooms

One cluster is meant for about 50,000 open rooms, of which 28,000 talk, with 2,000 hand-offs a second. Ten times that has not been run, and these layouts are calculated from the figures above.

| Part | Ten times the load needs | Fits in one cluster |
|---|---|---|
| Catalog | 500,000 rooms, or about 110 MiB by weight | Yes |
| Brokers | 112 cores in each lane, such as 14 brokers of eight cores. Each would receive 500,000 datagrams a second, or about 1.6 Gbit/s | Yes |
| Bridges | 56 in each lane, over all cells | Yes |
| Connected speakers | 500,000 or more | No. The registry lists only 100,000, and has no events for the rest |
| Hand-offs | 20,000 a second | No. The registry's leader finishes about 7,000, and every broker, bridge and directory applies each one |

So run ten clusters of the usual size, which leaves each registry more than half idle. Let your backend choose a room's cluster when it creates the room, for example by a hash of its name, and give clients that cluster's URL with their token.
Rooms share nothing, so the clusters need no link between them. Where a room's people are in one region, prefer a cluster whose registry is there too, because [distance lengthens hand-offs](../../README.md#known-issues).
Give the final a cluster of its own.

## Details as of 0.6.0

The manual gives what an operator needs. This is the fuller account.

### Many rooms

| Role | Give it |
|---|---|
| Broker | In each lane, one core for every 2,500 talking rooms, or for about 1,500 if their speakers use the SDK of 0.3.0. A connected speaker who is silent costs about a fifth as much. A broker that has its node to itself uses up to eight cores |
| Spare broker | Two in each lane of each region, as large as the others: one for main rooms, and one to take over. Warmed up, that takes 2.5 s |
| Voice server | At most 1,500 talking rooms, counting those that it stands by for. They take half of its hub thread |
| Bridge | A bridge uses one core. Give each lane of a cell one for every 5,000 rooms that talk there |
| Registry member | 4 cores, with no audio role beside it. That has carried 5,000 hand-offs a second |

`stagecast bench rooms` measures a broker and a bridge on your machine. Give a broker more where the machine's own cores do the network's work, as on many virtual machines.

A night of 50,000 rooms, of which 28,000 talk, so needs 23 cores of working brokers and 16 of bridges in eight cells, plus the spares. That is calculated, and has not been run.

### One cluster's limits

One cluster is meant for about 50,000 open rooms, of which 28,000 talk, with 2,000 hand-offs a second. Its registry lists only 100,000 connected speakers, and its leader finishes about 7,000 hand-offs a second.
For ten times that load, which has not been run, use ten clusters, and give the final one of its own.

Let your backend choose a room's cluster, for example by a hash of its name, and give clients that cluster's URL with their token. The clusters need no link between them.
Prefer a cluster whose registry is near the room's people, because distance lengthens hand-offs.

### Measure your own machine

`./stagecast bench handoffs --rooms 1000 --rate 500` shows what a machine can take. It starts a cluster, connects two speakers to each talking room, and passes the floor between them at that rate.
Its last line says `held=true` if every call was answered rightly, 99% of them within 900 ms, and the registry kept its leader. Allow about one core for every 200 hand-offs a second, most of it for the speakers and brokers.

One main room runs beside the others, and the figures that begin with `final_` describe it: its grants, its joins, and the frames that its listeners lost.
To see it beside overloaded brokers, add `--broker-cpus` with one core. The other rooms' brokers then share that core during the measurement.
