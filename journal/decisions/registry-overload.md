# The registry refuses overload in one line

## The problem

At about 4,000 hand-offs a second the registry collapsed. It began every call at once, so the backlog sat in its socket, in front of the
answers that would have finished earlier calls. Pings were lost there too, the leader was taken for cut off, and each new leader gave every notice again.
A burst of creations, or 600 presence readers, did the same to other rooms' hand-offs by way of the cells.

## Options

| Option | Why not |
|---|---|
| A fixed rate or a fixed number of open calls | The right number differs 100 times between two shared cores and four regions |
| Refuse when the leader's thread is late | It misses a slow disk, slow brokers and a busy directory, where the creations and the readers did their harm |
| Close a gate when the oldest call is late | Three times the capacity comes in while the gate is open, so the delay swings to three times the way's length. Not built |
| The leader tells the members to refuse | The same swing, a round trip longer. Not built |
| **A window on the way from the log to the cells, and a line in front of it** | Chosen |

`InFlight` is the window, and `Intake` is the line. The only refusal is for having waited too long in the line. Main rooms have their own pair,
and pages of listeners and presence have one window for each cell.

## What failed on the way

`IntakeTest` puts the pair in front of a modelled server, and found the first three.

- **A least window that grew with the loaded delay** fed itself. At 500 calls a second the queue reached 46 s. It now grows only with the time of a call that was alone.
- **Forgetting calls after 2 s** made a long queue look like a stopped server, which opens the gate. Any call that finishes now counts as movement.
- **A full window never saw that the way had grown.** After a change from 5 to 300 ms it stayed at 1,044 of 5,000 calls a second. I had guessed that it would shrink to its least and measure again.
  It is now emptied about once in 30 trips, as BBR does.
- **A datagram for each refusal** cost the leader two datagrams a call. Offered 10,000 creations a second it finished 453, and the final's calls failed. With offers and refusals in batches it finished 6,896, and the final took 43 ms.
- **Counting every question to a cell**, while only pages waited, let cheap counts shut pages out at a cell 800 ms away (`MoversTest`). Only pages count now.
- **60 ms of slack for pages** let the final's hand-off take 1.3 s, since it passes the same directory several times. With 15 ms and a smaller least window it took 52 to 239 ms.
- **The line alone did not save hand-offs.** Before fence messages shared datagrams, three times a peak of 692 completed 204. See [the barrier's queues](barrier-queues.md).

The last four are simulated. `RegistryOverloadTest` charges 100 µs for a datagram at the registry, or 500 µs at a directory. With everything in place its peak is 5,044 hand-offs a second;
offered three times that it completes 4,666 (93%), and the final's slowest takes 79 ms. It was 89% while the timer still sent the remainder after each full datagram of offers.

## What real processes showed

**The window first followed the quickest trip.** On shared cores it completed 852 and 863 hand-offs a second in two runs, with the leader's thread a third busy or less. That is about what the least window gives.
In `IntakeTest`, up to 200 ms of delay that has nothing to do with the load cost 18% of a load that fits. With the mean of the unloaded trips it costs under 2%.

## Faults during a flood

These are simulated. Writes at 300 a second were never refused under a slow disk, a far or lossy member, or a paused or lost leader, broker or cell.
At 2,000 a second, a disk that suddenly took 450 ms cost 11% of 15 s of calls, all in the first 3 s. A leader that was cut off in an overload gave way in a second. Pages had two faults.

**A pause of the directories does not end.** Under 4,000 presence reads a second, 0.7 s of pause opened the gate. The cells woke to a queue in which every question expired, so nothing finished and the gate stayed open.
The final's hand-offs took up to 2.2 s for as long as the flood lasted.

| Tried | Result |
|---|---|
| Count late replies as movement | Still 2.2 s: a directory answers in bursts, and the gaps opened the gate again |
| Send a stopped cell only 64 questions at once | 1.2 s, and no recovery. Three members each ask five times, and each takes the others' queue for distance |
| 16 at once; no repeat at the deadline, or while earlier questions are answered; no measure of distance just after a full window | Under 200 ms from 3 s after the pause. But a healthy cell 800 ms away is then named silent (`MoversTest`) |

None was kept, so this is a known issue. At that rate, six times what a directory can write, the members' windows also widen each other with no pause at all.
A member cannot tell distance from the others' queue, but the directory can: it could tell askers that it is behind. That was not built.

**One lossy cell had everybody's pages refused,** since lost questions held its window for a second. Work that has been overtaken now counts as finished.
With 70% of loss at one cell of three, refusals fell from 48% to 8% of 400 reads a second. With 80% of loss they are still 32%. The cost: when every directory is suddenly delayed by 220 ms, 2% of 15 s of reads are refused, where none were.

**A way that suddenly grows longer still costs refusals.** At 2,000 writes a second, a round trip to the cells of 400 ms needs a window of 800. The window grows only as calls finish, which takes several such trips, and until then the longer way looks just like a queue.
With 3 s of patience in place of 1 s, `RegistryOverloadTest.aLoadThatFits…` passed. That was not kept: a real overload would then hold a write for 3 of its 4.5 s, and a read for all of its time.
Widening the window by the pings' round trip to the nearest directory was tried too, and the test still failed. No news of the longer way can come in its first 400 ms, by when about 800 calls wait. To empty the line within its second, the window would have to be about twice what the way needs, and pings also grow longer in a real overload.

Patience that follows the measured trip was tried last: a call may wait for a second and one trip, until the line is a second and five trips old. That test then passes, and with one trip less it has 548 refusals.
But the rule only fits that test's figures, so it was not kept. These are from the modelled server of `IntakeTest`, whose way starts at 5 ms:

| Case | As it is | With that rule |
|---|---|---|
| Refused when the way becomes 200 ms, at 2,000 calls a second | 692 | 0 |
| 400 ms | 2,854 | 1,019 |
| 600 ms | 5,269 | 4,934 |
| 400 ms, at 4,000 a second | 6,364 | 5,324 |
| The longest wait in a real overload, 400 ms away | 746 ms | 1,401 ms |
| The same nearby, just after the way took 3 s for a while | 100 ms | 3,261 ms |

## One handful a turn

`Intake` begins 32 calls a turn, and a busy thread's turns last longer than a millisecond. That limit, and not the thread, sets the simulated peak above.
[A patch](registry-overload-turns.patch) makes up for long turns. Offered 15,000 hand-offs a second, the registry then completes all of them, where it completes 6,000 now. Offered 40,000, it completes 15,000, but the final's hand-off takes 375 ms.
This may be why real processes complete only 77% of their peak. The patch is not applied, since it has not been measured on real processes, where a call costs time of its own.

## The leader

A leader whose thread is 90% busy waits 3 s before it hands over. Never to hand over would keep a leader that is both busy and really cut off.

## The other limiters

`LargeRooms` went, since a room's tier now says the same. The others limit something else than time, so the line cannot replace them:
`Rations` the catalog's memory, `KeyBudget` the memory for keys, `ReadBudget` the pages that are held while one cell is silent, and `RoomShares` what one room's admin may keep.
`Turnstile` is no limiter: it keeps two drains from counting on each other's servers.
