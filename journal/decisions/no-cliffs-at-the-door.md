# No cliffs at the door

Lending [was later taken out](seats-are-not-lent.md), since it overbooked a cell. The figures for `second-show` below are with it.

## The problem

Three simulated servers seat 15,000 listeners from empty in 1.5 s, of which 1.25 s is their workers' time. Six small changes to that load, now in `scenarios/joins-*.toml`, took up to 7 s while the workers idled.
In a push of 1.2 million on real machines, 2,823 joins also had no answer for 10 s.

## What was built

**Silent seats are found from the rate of pings, and lent.** A server knew of a departure only when a ping was 3.5 s overdue, and then let only the same participant have the seat.
But 5,000 listeners ping 1,667 times a second, so the loss of a crowd shows within 100 ms at no cost. `Liveness` then challenges the seated, and `Loans` gives the seats of the silent to whoever waits.
Joins are opened and checked during the 600 ms of that check, so it costs them nothing. The same verdict tells `Headroom` that the crowd which filled the network has gone.

This replaces the count of overdue seats that a rush could use, the trial that anybody got on such a seat, the discount in the peers' reports, and the challenge after 4 s. A join now takes its seat at one place, just before its commit.

**The queue serves the join that was last heard from.** A client that gives up says nothing, and one that waits repeats its hello every 800 ms. That replaces first come, first served with a switch after 3 s.

**A forecast alone sends nobody to rest.** The thread is busy with the door's questions for a crowd's first 200 ms, so at 400 ms the queue forecast 2 s for 1 s of work. The rest itself had grown to 1.5 s, because those who had a place counted as unserved demand.

**Joins are rationed only when larger bundles have failed.** One late round, which the crowd's own questions cause, held the workers to 100 joins a second for 220 ms in every stampede.

**The directory's pipeline stays full on a slow disk.** A window of 32 batches held 800 joins, which at 300 ms a sync is 2,700 a second. The leader's heartbeat now says what it has read, and only unread batches count against the window.
Its eight entries in flight are spread over the time that a commit takes. Unanswered batches are repeated after twice the last answer's time, and then ever more rarely, where whole windows went every 150 ms.

**A receipt of the cell needs no free seat, and no other receipt gets a trial.** The door could not know of a receipt, so an app that had only that was refused by a sold-out cell which held its seat. `LOCATE` and `PROBE` now say so in their padding.

**Every join is answered.** By the code, the SDK told its application nothing when it was sent on after its hello while other servers were left to try, and ignored a rest that came while it was queued. It now reports `OVERLOADED` after 6 s of that.
For released apps, a stopped or rationed queue gives a sealed refusal to a join that has waited its time out for the second time. The push itself was not reproduced: `AnsweredJoinTest` plays those answers to the SDK.

**The judge** took any refusal after a `throttle` had begun for overload, and so never timed that wait. It now does so only while the throttle lasts.

## What each step gained

Seconds until the last listener hears, with seed 1. Each column includes those before it, and a dash was not run.

| Scenario | Before | Loans, last heard first, the pipeline | No rest by forecast, rationing after two late rounds | Rationing only at six frames |
|---|---|---|---|---|
| `second-show` | 7.01 | 1.47 | – | 1.48 |
| `impatient` | 5.2 | 2.42 | 2.02 | 1.79 |
| `hiccup-then-rejoin` | 5.0 | 2.36 | 1.73 | 1.73 |
| `slow-disk` | 2.87 | 2.03 | 1.85 | – |
| `nearly-full` | 2.4 | 2.42 | 1.60 | – |
| `rest-while-idle` | 2.4 | 2.46 | – | 1.53 |

Two seeds that nothing was tuned to gave these times.

| Seed | `second-show` | `impatient` | `hiccup-then-rejoin` | `slow-disk` | `nearly-full` | `rest-while-idle` |
|---|---|---|---|---|---|---|
| 7 | 1.42 | 1.72 | **2.20** | 1.74 | 1.47 | 1.48 |
| 23 | 1.42 | 1.69 | 1.76 | 1.76 | 1.65 | 1.46 |

In the miss, servers dropped 36,720 datagrams for lack of time. By the code, a thread that sheds for the network and is then saturated for a moment takes itself to be short of CPU for a second.
Once each listener had a budget of its own, the hiccup no longer shut the door, and seeds 1 and 7 took 1.47 and 1.46 s.

On real processes, on a quiet 32-core machine, `second-show` was run alternately with 0.5.0. The later build has the other changes since too.

| | Last hears, s | Listeners refused |
|---|---|---|
| Before | 7.67, 7.69, 7.80 | 9,024, 9,014, 9,023 |
| After | 1.35, 1.11, 1.24 | 0 |

## Who loses when the silent come back

A crowd that has left cannot be told from one whose carrier is down. So a server cannot seat the next crowd in 2 s, never exceed its seats, and never put anybody out. [Earlier](../bugs/joins/rush-takes-overdue-seats.md) the first was given up.

| Option | Why not |
|---|---|
| End a silent seat at once | The least code, but an outage of one second would swap a sold-out final's audience for those who wait |
| Keep both | Tried: `OverbookingTest` ends with 146 listeners in 120 seats. A sold-out cell has nowhere to move the excess |
| Lend only after goodbyes | A show's end has them and an outage has none, but a crash of the app leaves the cliff |
| **Lend, and take back** | The newcomer hears for a few seconds and then waits, where before it only waited |

Single silent listeners are not looked for. They are mostly in tunnels, and would put newcomers out all through a sold-out show.

## What failed

- A returning listener first took any seat that was free. But many fail over as they return, so the seats that they leave only look free, and a cell of 450 kept one newcomer too many.
- Counting silent seats as free at the server alone could not have worked: the directory refuses a cell that lists as many as it has seats. A lent seat is therefore unlisted.
- Believing a forecast no further than the queue's age let a tenfold flood queue for 2 s. All of those came back as displaced, ahead of the truly displaced, and `DisplacedListenersTest` failed. Half of a forecast is now believed at once.
- Sealed refusals in a flood took a third of the workers' time in `JoinFloodTest`. They are now given only while the workers are idle.
- With the newest first, a flood's stale joins kept the queue looking full, and it served 1,249 fresh ones in place of 2,000. A queue that has stood for 3 s now keeps only 2 s of work. A shorter deadline instead emptied it in bursts, which the doors followed.

## What is left

- A crowd that is seated and then hears late, as on a starved rig, [shut the door](warm-before-the-crowd.md#what-it-gains) for seconds. That was not run again once each listener had its own budget.
- An app with only a token cannot be known before its hello is opened. If it restarts alone in a sold-out cell, it waits like a newcomer. So does a released app with only a receipt.
- Browsers' seats are not checked, since they do not ping. Browsers can borrow.
- The seats of a capped room are lent only if the server is full too.

## The exact rules

These change [those of 0.4.0](work-conserving-admission.md#the-exact-rules-in-040).

- **Order.** Displaced listeners go first. Within each kind the last heard from is next, and a host that has been served goes behind all others.
- **Rests.** A forecast counts as the queue's age, but as no less than half of itself and no more than itself.
- **Rationing.** 100 joins a second, while audio has been late for two rounds at six frames a datagram.
- **The check.** A thread counts the pings that are missing from 80% of the usual rate. It begins a check at 16 and 50 ms' worth, if its server is full or its cell has had a rush in the last 7 s. It challenges three times, 150 ms apart, and judges after 600 ms, unless the pings have recovered.
- **The silent** get no audio while joins need the time, and keep their sessions until their leases end.
- **Batches.** 32 may be unread and 128 unanswered. They are repeated after 150 to 750 ms.
