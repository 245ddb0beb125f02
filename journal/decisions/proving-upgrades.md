# Proving in CI that an upgrade rolls

Every upgrade so far had needed the whole cluster stopped, mostly through changes that nobody had noticed were changes: a field in the ping, a constant in the middle of an enum. Levels help only if forgetting one fails a test.

## Two builds in one simulation

| Option | For | Against |
|---|---|---|
| Share `sim` and `protocol.env`, and load only the roles twice | No new code | `Env`, `Address`, `Reader` and the log's interfaces could never change again |
| Translate by reflection, matching names | Nothing needed in the base | A rename in either build breaks it at run time |
| **A seam of the JDK's types** | Each build compiles its own side, so refactoring is free. Only three interfaces are fixed | About 600 lines of adapters |

Only the last was built. The seam lends a thread, a log, disks and a WebRTC port. Nodes are described, and the registry is called, in the API's JSON, which is stable anyway. Faults, the network, Raft's stand-in, the clients and the judge are the new build's. Both builds run through the seam, so the side that will be the next base is tested before it is needed.

The base is compiled by `javac` from `git archive`, from the one entry class, against the new build's libraries. Maven would need the base's own libraries and npm, and so the network. The price is that a library cannot be dropped while the base's roles use it.

Ratis, its folders, HTTP and the cluster file are not in the simulation. `tools/deploy/run` covers those on real processes.

One seed is 280 s of show and takes about 75 s of a core. Comparing fingerprints after every entry was 37% of the first version's time, so they are compared after every 16th.

Two things were wrong in the first schedule:

- The judge knew of no fault, and so took one late listing after a directory's restart for a half join. The show now has one declared fault, after which a listing has its usual 10 s.
- Voice servers were killed undrained 2.25 s after the last had come back, and 1 seed in 4 had a gap of about 650 ms, only since browsers had been added. The first guess was a listener that had no new standby yet. A gap of that length was later traced to [a WebRTC listener's changeover](../bugs/browsers/silent-changeover-after-a-hand-off.md), which no wait prevents. The schedule now waits the 3 s that the other schedules do. `cluster status` does not show whether listeners have their standbys back.

## Frozen bytes

| Option | Why not, or why |
|---|---|
| Record a simulation's datagrams | Any change of timing changes them |
| Read frozen bytes and write them again | Misses two fields that are swapped in both the reader and the writer |
| Derive samples from the components' names | A rename looks like a change of format |
| **Store each sample as JSON beside its bytes** | A component that a later level adds is blank in the old samples, and a rename is an edit of the file |

Most messages of the audio's path are written in place, with no record to sample. For those the test reads from the bytecode which fields each method writes. That misses a swap of two fields of one type and a change of meaning, and it fails on some harmless refactorings.

## What each check catches

Each change was made to a copy of the build, with the unchanged build as its base.

| Change with no level | Samples | Order of fields | Frozen log | Two builds |
|---|---|---|---|---|
| A field added to `Progress` | fails | fails | | fails |
| A field added to the ping | | fails | | fails |
| An empty table in the registry's snapshot | | fails | fails | fails |
| The same in a directory's | | fails | fails | fails |
| Two fields of `Query` swapped | fails | | | **passes**: the show kept its promises |

A level 2 with a new table in both snapshots and a new topic passed all four once its files were written, as did 24 seeds of the two builds, with a worst gap of 420 ms. The base build stood aside when it was started after the raise.

## A bad build

The bad build is this one behind the seam, with its real keys and links. It opens its own datagrams to damage or repeat them, and makes up messages with the samples' generator, from real rooms, nodes and versions. It lies only on links that leave its cell, and not to clients.

It found that [a recorder could stop the registry](../bugs/storage/recorder-that-lies.md). After that fix 40 seeds each of damaged messages and of lies passed. A false count of listeners can still make a room a main one. A hand-off that meets the move to its new brokers takes 1.45 s instead of 0.45 s, with no gap. The test first allowed 1 s for every hand-off, and now allows a lease more for that one.
