# A member of a Raft group could never finish closing

**Found by** a model-run search for the cause of a test that once sat for ever in `RunningNode.close()`. That stack was not kept.

**How it showed.** Groups of one and three were started, written to and stopped at random, while a logger made Ratis's threads sleep at random.
12 of about 900 stops never returned, all in the first way below. So did one of about 1,200 stops of whole nodes, in `RunningNode.close()`.
The other two were found by reading, and then forced.
A member closes its log also to take new keys, and after a disk fault. So a node could ignore SIGTERM, or run on without its member.

**Causes.**

1. Ratis 3.3.0 closes its log under the write lock, and there joins the thread that trims the cache. That thread may be waiting for the same lock.
   It wakes whenever a segment ends, once more than two are cached. Each new term ends one, so a stop just after an election was the likeliest to hang.
2. A stop waits until all that is committed has been applied. A leader's failed write closes the log, so the applying thread then cannot read
   its next entry. If the stop has begun by then, the thread spins for ever. It takes a full disk and a machine that is behind.
3. `SnapshotIntake` waited for a truncation on one of gRPC's threads. A log that closes drops its queued tasks, and Ratis waits a day for those threads.

**Fix.** `Brakes` gives Ratis a stand-in for the trimming thread, which passes the interrupt on and is joined at once. That also covers the close that Ratis
makes by itself after a failed write. It tells the applying thread to stop where it is, since the next life replays the rest. The wait for a truncation ends with the member.

**Rejected.** A limit on the wait in `close()`: the files and the lock would stay in use, so the member could not start again.
A cache so large that it is never trimmed: memory would then grow while snapshots are put off.

**Afterwards.** None of about 7,200 such stops of members hung, about half of them amid full disks and cut links, nor any of 2,800 of whole nodes. Nor did 120 stops of real processes by SIGTERM, with no sleeps added.

**Cost.** Five more of Ratis's private fields are read by reflection. Its version was pinned already. Nothing changes while a member runs.

**Tests.** The three of `StoppingTest`. Each hangs without its part of the fix. The third plays Ratis's log, since its moment cannot be held from outside.
