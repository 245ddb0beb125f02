# The directory: claims under tenures, and batches at two levels

A cell's directory must commit 70,000 joins a second with its leader killed midway, apply a retry once, and never list a listener that no live server seats.

## What is replicated

The first sketch kept only assignments in the log, and the servers' claims as soft state at the leader. Then every election makes 40 servers send 200,000 claims again, in the middle of the very stampede
that the election interrupted. We put the claims in the log instead, under a *tenure* for each server that ends after 3 s of silence or at a restart. A new leader needs nothing sent again but the batches in flight.
Heartbeats stay out of the log and are answered on arrival, because health reports that waited behind joins are how Discord's outage of March 2026 spread (by the account at https://leewoobin.com/posts/discord-voice-outage-mailbox-storm/).

Two more choices came from walking through races on paper, before any code:

- **The voice server picks the generation, from its clock.** If the directory numbered joins as they landed, this would happen whenever a leader dies: a client gives up on server A, joins at B, and A's batch lands last and unseats it.
  With the time of the join as its generation, the late one loses. That time must be when the join *began*. We first read the clock when the token had been checked, and on a full core a hello
  can wait a second for that: in one drill 62 listeners lost their seats to attempts of their own that they had given up, one for 1.7 s. The handshake's cookie now carries the time of its offer, which the client has seen before it can give up.
  The first fix still lifted a late join over a seat at the *same* server, which the outside check found. The generation also makes a claim idempotent, so a repeated batch is answered from the state and no replies are stored.
- **A seat may have two holders.** In a failover the old server and the standby both claim one generation, in either order. With one holder, a paused server that wakes takes the claim back and then releases it, and a live listener is unlisted.

## Batching

A server packs about 24 claims into a datagram, with 16 in flight. The leader packs the datagrams into entries of up to 64 KiB. Unbatched, Ratis commits 1,400 to 4,600 entries a second.

`./stagecast bench directory`, in commits a second, one run each on a busy machine (load about 30 on 32 cores):

| | Cold | Rejoin | Rejoin, leader killed |
|---|---|---|---|
| One sorted map for each room, 2 entries in flight (98b66ea) | 74,700 | 43,200 | 34,200 |
| A hash map beside it; "replaced" notices repeated only when stuck | 84,100 | 63,000 | 44,900 |
| Snapshots sorted and written off the machine's thread | 80,600 | 64,100 | 54,300 |
| 8 entries in flight (71c0818) | 88,600 | 82,400 | 57,000 |

We had expected a rejoin to cost what a join does. It costs two claims, since the old server must release the seat, and five walks down a tree of 200,000 names. The tree is now touched only when a listener is listed or unlisted,
so a first join and a leave are still O(log n) in the directory; that is the price of paged lists.

At first an entry was sent as soon as there was anything to send. That is the best for one join and for a stampede, and the worst in between: with 12,000 listeners arriving at six cells, the directories spent 8 cores on 13,836 entries of one join each.
An entry now waits for a 25 ms pace, unless 32 batches are queued (feafdf3).

## When the leader dies

A cell has 3 s to rejoin, and an election took a third of it. Ratis's follower sleeps for a random 400 to 600 ms and then asks whether it has heard anything in that time, so it notices a death after
400 to 1,200 ms. In a stampede the two followers' logs also differ, and if the shorter one wakes first it is refused, and the group waits for the other.

Shorter timers were the obvious cure, and we did not build them: the same number says how long a leader may be kept from the CPU, and how slow a disk may be in an election, and a stampede is when both are worst.
Instead a follower takes the breaking of the leader's stream as the news that it is, and otherwise counts exactly 400 ms. It asks the others whether they have lost the leader too, and the longest log of such a majority stands.
That is a pre-vote which also picks the candidate, so votes do not split. Safety still rests on the votes alone. The new leader then announces itself, where voice servers used to find it at their next heartbeat.

The longest time without a commit, in `./stagecast bench directory --servers 4 --listeners 40000` on 5 cores:

| | Runs, ms |
|---|---|
| Ratis's timers | 767, 786, 852, 909, 915, 988, 1,095, 1,197 |
| Succession (ca893e3) | 244, 258, 264, 267, 283, 287 |

`TortureTest` agrees: before, on a much busier machine, 240 faults lost none of 325,142 writes, and the median wait was 979 ms for a killed leader and 956 ms for a paused one. Now they take 188 to 283 ms and 451 to 659 ms.
Up to three runs of the first row (909, 988, 1,095) shared their cores with a build. We did not find out where the remaining quarter of a second goes; the followers open their first connections to each other in it, and run the leader's code for the first time.

At full size the gain is mostly lost in the noise of the rejoin itself: 2.64, 2.96 and 3.51 s with the leader killed (799e151), against a median of 3.31 s at 9293c30. Without a kill the same runs took 2.39 to 3.07 s.

## What the simulation found

Batches and their answers were taken strictly in order, and anything early was dropped, as reordering inside a data centre seemed too rare to matter. But a burst of 16 datagrams is reordered by 25 us of jitter, each reordering cost a 150 ms resend,
and the resend was a burst again. One server fell to about 100 commits a second. Both ends now hold early messages. The catalog's entries and pages had the same flaw: voice servers caught up at 300 entries a second, and the first joins to 2,000 new rooms took 6.4 s.
Fixing the entries took the worst first join in a shorter run of that scenario from 2.6 s to 0.15 s.
