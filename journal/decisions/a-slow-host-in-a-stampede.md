# A slow host in a stampede

## The problem

In [a full cell of machines](../measurements/full-cell-with-shards.md), the last listeners of a rejoin heard a second or two after the rest, and a few then had a gap of 1.1 s. Both were on hosts whose trunks ran late.
`SlowWayInTest` delayed only the clients' datagrams, and showed no gap. So the same crowd (800 simulated listeners on eight servers of wavering speed) was run with one or two servers late in other ways:
for what the cell sends them, for what clients send them, or for what they send to clients. The delay rises by a millisecond each millisecond to 500 to 1,200 ms, stays for 1.5 s, and drains.

That gave gaps of up to 2.1 s and last joins at up to 4.6 s, where the crowd takes 2.5 to 2.7 s with no late server. These are causes of the same shape as the machines' faults. That they were the machines' causes is not proved.

## The gaps

A [settling](settling-after-a-join.md) listener asks for no help until nothing has been late for a second, unless its standby answers promptly. It had two ways to miss that proof.

| Change | Its test in `SettlingTest`, before |
|---|---|
| The standby is asked once in each silence. It was once for each join, and an answer that came between two silences was wasted | 705 ms |
| If the standby has not answered promptly, the spare is dialled, and its answer counts too. It is asked for no audio | 3,120 ms, which is the whole test |

Both are now under 500 ms. In the crowd they were measured together. These are the worst gaps, and in brackets the listeners with 500 ms or more.

| What is late | Before | After |
|---|---|---|
| One server's way out, seeds 1 and 2 | 556 (2), 580 (1) | 436, 460 |
| Two servers' ways out, seed 1 | 2,075 (1) | 460 |
| Two servers' ways in, seeds 1 and 2 | 983 (11), 876 (10) | 515 (2), 695 (4) |
| What the cell sends to two servers, seed 1 | 675 (24) | 675 (24) |

In the last case, the server and the standby both answer promptly and both lose their feed. That is the known gap of a listener who loses both within a second.
The cost is one more hello and ping for each listener who hears nothing behind a queue that stands before every server.

## The tail

A server that its cell reaches late loses its feed, and the doors stop naming it. It still gave its queue their turns, held each for a second in case the feed came, and refused it.
The listener then paused for 250 ms and more. Milliseconds until the last hears, for four seeds, each row with those above it and with this page's other changes:

| Change | What the cell sends to one server is 700 ms late | Everything to and from two servers is |
|---|---|---|
| None | 3,300, 3,623, 3,759, 3,510 | 3,900, 4,219, 4,090, 4,090 |
| Such a server refuses at once, if others play the room and have seats | 2,680, 2,719, 2,850, 2,690 | 3,500, 3,619, 3,550, 3,610 |
| A listener who is refused after a wait in a queue pauses for 100 ms at most | 2,654, 2,719, 2,707, 2,683 | 3,449, 3,508, 3,479, 3,453 |

A listener who had sat out a server's rest also added a pause of up to a quarter of its whole search. In its first 6 s it now adds 100 ms at most.
With half of the servers replaced (`FullCellTest`), that alone took the last listener from 5,741, 6,452, 5,850 and 5,659 ms to 5,361, 6,252, 5,290 and 5,339.
That case still misses its 5 s. Its servers have work for all of them until about 4.6 s, and 95% hear at 4.85 s.

## What failed

- **Sending the whole queue on when the feed is lost** changed nothing. By the time that the server knows, its queue has had its turns, and waits for the feed.
- **[Dating the load reports](a-slow-host-in-a-stampede.patch),** so that a late server does not take the others' old queues for present ones, gained 570 and 640 ms in two runs of twelve, and at most 150 in the rest. The queues were already even, and the wait came after them.

## A slow door and a dead server

With the changes above, a full cell of machines rejoined by token in 2.9, 2.5 and 5.6 s, and its worst gap was 348 ms. In the last case, with half of the servers replaced, the last listener had a door's answer after 900 ms.
It took that for a jam, probed one server, which was silent, and waited 2 s before it probed the other two. A newcomer now waits there only as long as the door took, which would have saved that listener 1.1 s.
In `DiallingTest`, with a door that takes 520 ms, the wait falls from 1,560 ms to 520. It has not been run on machines.

Shortening all of a newcomer's waits in a jam was written too, and left out: its repeats would treble, and they join the same queue.
