# What a join commits

## The problem

On real machines, a cell of 200,000 rejoined in 2.7 s. The directory's one thread was 88% busy in the first second and full in the next.
The last joins waited 200 to 500 ms between their hello and their welcome, where a commit takes 30. On machines with stolen time that thread was 70 to 100% busy for three seconds.

A rejoin is three reports: the join, its take-up, and the release of the old seat. Only the first keeps anybody waiting. Take-ups were held back for a second, and then went into the same queue as the joins.
So whoever joined last waited behind the take-ups of all who had joined first.

In a profile, taking reports into the table was 46% of the thread. Each report encoded and hashed its name up to nine times, and copied its seat's claims into several lists.

## The three designs

| Design | A join |
|---|---|
| **Ruled, then committed** | Is a claim in the leader's table, as before. Its name is hashed once, its claims change in place, and take-ups stay behind joins |
| Bare assignments | Goes straight to the log, with no lease and no verdict. Its seat is first reported with the take-up |
| A split directory | Goes to one of three Raft groups, by its participant. Each group had three processes of its own, which flatters it beside three groups in three processes, or three threads on one log |

The other two were built on top of the first, and are [a patch](what-a-join-commits.patch) for 20a2e43d. `bench directory --listeners 200040 --rejoins 3` ran three times on each, in turn, on a quiet 32-core machine.
The last three rows signed receipts on each server's own thread, which made no difference to the first of them. These are seconds until all are acknowledged.

| | First joins | The first rejoin | The next two | Leader killed | By receipt | The leader's CPU for all of a rejoin |
|---|---|---|---|---|---|---|
| Before | 2.93, 1.75, 1.88 | 2.56, 1.28, 1.70 | 1.21 to 2.19 | 2.85, 2.45, 2.16 | 1.33, 0.87, 1.42 | 1.7 to 2.6 |
| **Ruled, then committed** | 1.44, 1.26, 1.25 | 1.13, 1.19, 1.22 | 0.84 to 1.27 | 2.17, 2.13, 2.00 | 0.92, 0.67, 0.68 | 1.4 to 2.1 |
| The same, signing on its own thread | 1.44, 1.33, 1.26 | 1.21, 1.13, 1.06 | 0.81 to 1.12 | 2.28, 1.97, 2.03 | 0.75, 0.64, 0.68 | 1.5 to 1.8 |
| Bare assignments | 1.16, 1.14, 1.19 | 0.93, 1.00, 1.08 | 0.62 to 0.74 | 1.94, 1.89, 2.18 | 0.62, 0.65, 0.65 | 1.2 to 1.9 |
| Three groups | 1.59, 1.36, 1.48 | 1.09, 0.98, 1.02 | 0.94 to 1.50 | 1.85, 1.53, 1.85 | 0.61, 0.62, 0.70 | 0.8 to 1.7, of one leader |

The longest time in which nobody was acknowledged fell from 44 to 246 ms to 12 to 39, in rejoins by token. The cheaper table and the order of take-ups were not timed apart here. On four busy cores the first took the leader's CPU from about 2.9 s to 1.9.

## Why the first

**The split gained nothing at this size.** Its batches are emptier and it has three logs to pace, so a leader with a third of the seats still used half of the CPU. We did not trace why it was no quicker; the benchmark's 120 rosters may have been short of cores.
It would also split a cell's count of seats, a room's cap, the order of presence and every look-up.

**Bare assignments gain 0.15 to 0.35 s, and only in the benchmark.** The voice servers need over 1.2 s for their share, during which a directory that needs 0.9 is not what they wait for.
And the verdict that they skip is what keeps a cell within its seats and a room within its cap, lets a rejoin into a full cell, and stops the audio to the old seat. Those joins would need the old path beside the new.

They also have a race, which `tools/model/assignments.pml` finds: a `Forget` that is under way erases an assignment that has just been acknowledged. With a `Forget` that names its generation the model found no fault in 370,000 states.
The design that was kept has no such race, since a claim holds its assignment. The model checks that through a change of leader, and finds five other planted faults.

## Under faults

A simulated cell of 1,000 rejoined three times, and each time its directory's leader lost power, paused or crashed about 0.1 s later. None of 24 seeds failed, and the longest rejoin took 1.5 s. Nor did 40 schedules of `drill fuzz --harsh`.

## What stands in the way of 1 s

The benchmark's first rejoin takes 1.13 to 1.22 s, and later ones 0.84 to 1.27. The leader's thread is full throughout. Its members are on loopback and so have no warm-up, which we take to be why the first is slower.
Some of that time is take-ups that filled spare room. The rest could fall only with fewer bytes: a take-up, a release and two notices each carry the whole name, where a number that the leader had given out would do.

## Wrong guesses

- We expected the table to be most of the cost, and the leader's CPU to halve. It fell by a fifth on the quiet machine. What is left is flat: the table 34%, of which 10 waits for memory, system calls 21%, the cipher and parsing 13%, applying the log 4%.
- We expected bare assignments to cost about 1 µs each. They cost 3, so most of a join is its share of a datagram and of an entry.

## The exact rules

- A take-up fills room that is left in a batch of other reports. Take-ups get batches of their own only while fewer than 8 are unanswered. One that has waited for 1 s goes like any other change.
