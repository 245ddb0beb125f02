# Levels: how two builds work together

## The problem

All four upgrades up to 0.5.0 needed the whole cluster stopped. The ping changed in each of them, constants went by their place in an enum,
and opening a data folder stamped it with the new format. The first build with levels can never be changed again, so it must already hold
whatever a later build needs from it. The test case was messages to a room: new stream messages across cells, new commands in the registry,
a raised hand in a directory's log, a new kind of piece and new keys in the cluster file.

## What was chosen

A level is one number for everything that nodes send and store, as Kafka's metadata version and etcd's cluster version are.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is a cell's level? | In the catalog, and its directory's leader copies it into that log | Only in the directory: bridges and recorders would need a second feed, and could not start without a directory |
| May a cell go beyond the registry's build? | Yes. To the registry it is only a number | No: then nothing could start in one cell before every other was upgraded |
| What does a wrong build do? | It *stands aside*: it sends only the head of its pings, is down to all others, and leaves its Raft group | Exit: no `/readyz`, no line in `cluster status`, and a crash loop. Work on with a stalled catalog: a broker that answers probes gets a slot |
| Who judges that? | Each node judges itself | Its peers: one with a stale catalog would cut off the very source that could bring it up to date |
| How does it learn? | From its catalog, or from pings if all the sources that it hears agree | Only the catalog: a copy with a newer entry cannot be unpacked. Any one source: a bad broker could silence a lane in every cell |
| How is a raise made safe? | It waits 700 ms, the time in which a silent link goes down, and then asks for every node's build | Two phases, as CockroachDB has: a host can still be rolled back just after the second, so the old build must cope anyway |
| Which level has a new cluster? | The highest that every node which is heard has. Directories report for their cells | The lowest, raised by itself later: each new cluster would lack its features for some seconds, and a mixed one would later bar its own way back |
| What does a restore do? | It keeps the levels of the records that it replaces, and lifts an old backup to the build's lowest | Taking the level from running nodes: one faulty claim would be for good |
| New keys in the cluster file | Ignored by an older build only if the file says `format = N` | Always ignored: a misspelt key would pass |

So the race between a raise and a rollback has two ends. A host that was stopped before the call holds the raise up. One that goes back later is too old:
its log stops at the raise and is never compacted, so the newer build finds everything there.

Being aside is being cut off, which every role already survives under the fuzzer. No role has code of its own for it, but for the two that have a log.

## The traps

| Trap | Now |
|---|---|
| The handshake and Raft demand the same node version | It stays 6 for good |
| Opening stamped the folder | Format 6 is the last such stamp. `ratis/ID/level` is written when the state reaches a level |
| An empty new table changed the fingerprint | `TaggedSnapshot.since` leaves it out below its level |
| An unknown command stopped the node | The raise comes first in the log, and the member stops there and says why |
| An unknown entry stalled every old node's catalog | None is published before the raise |
| Another cell's recorder may assemble the file | Pieces go by the cluster's level, never a cell's |
| Old builds refused new keys | `format` |
| Tickets have no version | Their reader ignores what follows, so they only grow |
| Constants went by their place | Each has a number, and `Writer.choice` takes no other kind |

## What was measured

Nine real processes on four cores, with this build and a copy that had levels 1 to 2 and a catalog entry that this one cannot read.
One cell was upgraded, one of its hosts went back and forth, the cell was raised, the rest followed with one member of the registry going back and forth, and the cluster was raised.
Then two hosts were started too old, one of them again with an empty disk, and were put right. A listener of 0.5.0 heard 12,781 packets in 255.62 s, which is all of them.
A backup from before the cluster's raise then took the registry and the other cell back to the old build.

Clusters of 0.5.0 and of records 5 were killed while they recorded a speaker and a stage. This build opened their rooms, backups and recordings.

## Wrong guesses

- A snapshot first got a new format with a level after it. Its first byte can name the level instead, which leaves every snapshot of level 1 as it was.
- A member of the registry that starts from a snapshot of level 1 would have called itself too new, and left its group before it had replayed the raise. It now waits until it has caught up.
- The test of the race first drew its second fault from any other role. One seed took a broker of one lane and a bridge of the other, which no promise covers. It now pairs a member of a group with a node that carries audio.
- A backup from between a cell's raise and the cluster's keeps that cell's level. The way back for all needs one from before the first raise.
