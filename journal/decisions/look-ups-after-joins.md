# Look-ups come after joins

## The problem

In a push of 1.2 million listeners, 3,300 look-ups a second kept each directory's leader 90% busy. Each was sent 4.7 questions for one answered look-up.
A look-up went to all 18 members, again every 250 ms, with no back-pressure. Each reply took a command in the log and several scans of all the cluster's nodes.
And an answer that lacked the listener's cell showed an abandoned seat elsewhere, with only `silent_cells` to say so. Our own audit misread that as a lost join.

## What changed

| Change | Instead of |
|---|---|
| A member's pings say whether it leads, and a question goes to that one. A repeat goes to all | Remembering who replied last, which costs 250 ms after each election |
| A look-up in a room that was created for some cells, and never assigned others, asks only those | Trusting `cells` always. A cell that a room was taken from may still have its listeners |
| Look-ups and counts wait in the pages' line, under each cell's window | A second window |
| Questions of 5 ms share one command in the log, and one look at whether the records are current | Caching that for a round, which could call a list current when it has just ceased to be |
| A directory that is over 90% busy gives replies a tenth of its time, and tells the registry when they wait | Strict priority, under which a long rush would leave the operator blind too |
| The catalog keeps its nodes by role and cell | |
| Answers have `complete` | Failing the call, which would let one dead cell stop all look-ups |

## The gain

`LookUpsTest` simulates directories that take 0.5 ms for each datagram, and offers 5,000 look-ups a second. The changes were measured only together.

| | 300 joins, alone | Beside the look-ups | Complete answers a second |
|---|---|---|---|
| Before | 70 ms | not done in 10 s | 24 |
| After | 90 ms | 40 ms | 424. The rest are refused as `overloaded` |

On real processes, with one cell of 40 servers, a directory's leader was given a fifth of a core and 2,000 look-ups a second. The machine was shared and very busy, so each build has only two noisy rushes of 60,000 joins.

| | Joins a second | Commits that timed out | Complete answers a second, between rushes |
|---|---|---|---|
| Before | 5,500 and 3,200 | 4,234 and 35,032 | 165 and 0 |
| After | 14,500 and 18,200 | 0 | 156 and 181 |
| Beside reads that reach no directory, before and after | 14,600 and 10,100 | 0 | |

The cost is 3 ms for each look-up, and that a starved directory answers few: 20 to 30 a second during a rush.

## What failed

With a place in the window for each look-up, a step to 3,000 a second across regions had 60% refused in its first second. So eight count as one page.
That alone let the slow directories of `LookUpsTest` queue past the askers' patience, and complete answers fell to 82 a second. Each takes a place again for 10 s after a directory has said that it is behind.

Replies that had shared a command left together. Three long pages are 66 datagrams, the simulated network reordered them past the session's window, and `SlowReadTest` lost two reads of 600. A turn now ends after 32 datagrams.

## A room that moves during a look-up

A model-run test on real processes found that asking only a room's own cells gave a wrong answer. If the room was first assigned to another cell during the look-up, and the old cell answered late, a listener who had moved was in neither reply, and the answer said `complete: true`.
Now the cells that were left out are looked at again when the replies are in, and one that has come to matter counts as silent. `LookUpsTest.andIfTheRoomIsGivenACell…` failed before. This still relies on the answering member having applied the assignment by then, and misses a cell that is itself added during the look-up.

## A slow cell let the backlog loose on the others

The flood's test failed in 3 of 20 seeds, with joins of 440 to 520 ms. A second into a flood, all the reads in the line are overdue at once. If one cell had been behind for twice as long as any other, they stopped waiting for it,
and all began together, whatever the other cells' windows were: some 4,000 questions, and then their repeats. Each now gets a second wait in the line, for room in those cells. Refusing them at once failed two tests of a lone slow cell, whose readers must all be answered.
All 20 seeds then seat their 300 in 40 to 60 ms. With one cell made six times as slow, joins in the other took 1,880 ms before, and now take under 270.
