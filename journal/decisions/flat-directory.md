# A directory's seats lie in flat tables

## The problem

A full cell's rejoin took its directory over 3 s, and [taking the claims out of the log](seats-in-memory.md) had hardly changed that. We suspected the signing of receipts, and rejoins that wait for another's commit. Neither was the cause.

A profile showed the leader's one thread waiting for memory. A rejoin is three reports: the join, its take-up, and the release of the old seat. Between them they made six look-ups in maps of 200,000 entries,
and each went through a bucket, a node, a string, its bytes and a value. The collector took half as much CPU again to trace and move those objects.

## What each change gained

These are CPU seconds of the leader's thread for 200,000 rejoins, from single runs of `bench directory` on four cores of a busy machine. The two groups of rows were measured differently, and cannot be compared with each other.

| Change | Before | After | Measured with |
|---|---|---|---|
| Rows in byte arrays (`SeatRows`), and names sorted only for rooms that somebody lists | 4.5, and 0.6 in the collector | 3.4, and 0.2 | 40 servers, by receipt |
| Prefetching a batch's rows, lost seats kept by row, and notices encoded at once | 2.3 | 1.7 | 12 servers with no signing, by receipt, the leader on its own core |

The first row gained less than we had expected, since even two misses a look-up were 30% of the thread. Touching a whole batch's slots, and then its rows, lets those misses overlap.
The parts of each row were not timed apart, nor were the doubled window and the 10 ms for which notices gather.

What is left is spread evenly: system calls 19%, the cipher 14%, prefetching 13%. The next gain had to be less work before the last listener hears, so `TakeUps` lets take-ups wait for up to 1 s while a crowd is joining.
That moves work and saves none, so read the benchmark's `settled_within_s` beside its `seconds`.

## Against 0.3.0, and against logging every claim

The smaller redesign was to keep claims in the log, log no releases, and use a flat table. We did not rebuild it on 0.3.0's code. [A patch](flat-directory-logged-claims.patch) gives today's code the same traffic through the log, two records for each rejoin.
It flatters that design, whose followers would also have had to keep the claims.

These are the seconds of `bench directory` on 32 idle cores, in three runs of each in turn, before the prefetching and `TakeUps`.

| | First joins | Rejoins by token | With the leader killed | By receipt |
|---|---|---|---|---|
| 0.3.0 | 2.71, 2.10, 2.09 | 4.53, 3.08, 3.09 | 3.62, 3.46, 3.17 | |
| Flat tables, every claim logged | 2.27, 2.31, 2.40 | 2.62, 2.47, 2.56 | 2.96, 3.11, 3.12 | 2.18, 2.34, 2.40 |
| **Flat tables, claims in memory** | 2.17, 2.12, 1.90 | 2.32, 2.60, 2.45 | 3.11, 3.23, 3.58 | 1.84, 1.85, 1.95 |
| The same, with receipts signed by BoringSSL as a real server's are | 1.95, 2.05, 2.04 | 2.08, 2.35, 2.35 | 3.00, 2.80, 3.07 | 1.83, 1.97, 2.08 |

So the log was never the limit. Keeping claims in memory gains a fifth by receipt and little by token, and loses a little after an election, when every seat is reported again. It stays, since it also closed three wrong answers.
The benchmark goes on signing in Java, as that of 0.3.0 did.

## What it costs

- The first page of a room's list under each leader sorts the room's names on the leader's thread. We have not timed that for a full cell.
- A table gives its pages back only when it is empty. Freed rows are used again by names of about the same length.
