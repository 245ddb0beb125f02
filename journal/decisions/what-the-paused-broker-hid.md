# What the paused broker hid

## The problem

In [the last final](../measurements/the-final-after-the-fixes-for-stalls.md), half of the listeners' hosts had a gap of 660 ms or more while a broker was paused. Other gaps reached 8 s, and listeners who had just rejoined missed over 1% of their frames.

## It was not the broker

Each host's record has the server, the start and the end of its longest gap in each cell and second.

- The bridges got 44,485 frames by one lane and 45,295 by the other, and voice servers counted 16 holes in both lanes in the whole run.
- Of the gaps over 450 ms on clean links in that phase, 174 were on **three voice hosts of one cell**. Every listeners' host played some of their listeners, so "half of the hosts" was one event.
- Those three went from 0.6 to 2.7 stolen cores to 3.2 to 4.7 in the second after the pause began. Datagrams then took up to 500 to 640 ms to reach them, and their listeners sent five times as many. Some listeners must have had their server on one and their standby on another.
- The gaps "in every cell" were on four starved listeners' hosts. Two of those were behind before the pause.

So there was nothing of a broker to reproduce. Two other causes showed.

### Full hosts

Six of that cell's twenty hosts had been emptied, so the others had 15,000 to 16,000 listeners each, in place of 10,000. Two of the emptied ones had next to no stolen time by then.
These are the seconds, from 10 to 134, of voice hosts that had 3 cores or more stolen. A second counts if five listeners' hosts had such a gap on that voice host.

| Its listeners | Seconds | With gaps over 250 ms | Over 350 | Over 450 |
|---|---|---|---|---|
| Under 7,000 | 1,839 | 11 | 2 | 0 |
| To 10,500 | 253 | 6 | 0 | 0 |
| To 14,000 | 367 | 35 | 7 | 2 |
| More | 210 | 33 | 9 | 4 |

A host that turns slow seems to cope at its even share, and not at half as much again. The full ones are also those that have only just turned slow, so the table overstates that.

### The tunnel

On the listeners' host with the worst gaps, trunks arrived up to 3 s late while its unpacker was nearly idle and one to two cores were too. So the queue was in the rented network's own threads. To the SDK that is a slow link, and it is not excused.
Each host sent 8,000 trunks a second, with 1.5 datagrams in each on the way up. A fit over the calm voice hosts gives that network 49 µs for each trunk sent, with the one that comes back, or 0.4 cores.
And a thread of clients that fell behind moved to all other cores, including the two that are left to the network, whose threads it outranks 28 times.

## The rig

| Change | Expected gain |
|---|---|
| A listeners' host plays two cells, and a trunk waits 12 ms | About 3,000 trunks a second for 8,000, and no more delay than the 15 ms of before |
| A thread of clients that is behind stays on the clients' cores | The network's threads are not outranked |
| 120 listeners' hosts for 112 | 7% less on each |

**None of these has been measured.** They follow from the records, and one machine has no such network. A rejoin now falls on 40 hosts, at 130 µs a join, which is 0.65 core-seconds for each where it was 0.23.
The control hosts stay. They peak at 2.9 cores, so halving them would put 5.8 beside the bridges, and the rented network slows down above 256 machines.

## The servers and the SDK

`slow-machines.toml` with a rejoin shows the loss: the crowd arrives in 12 s, rejoins at 20 s, and the run ends at 33 s, with no crash. Nearly every missed frame was on a server with no weight, within 1.5 s of the listener's seat, when it had no standby yet.

1. **A server with a low weight takes its share of a rush only while it keeps up,** which is while nothing has been 100 ms late for 2 s. Otherwise it scales its offer by its weight.
2. **A listener dials a deferred standby as soon as its server says that it is busy.**
3. **A queue that only drains does not lengthen the rest.** Each join that it served counted as twenty who were asking at the doors, so the last listeners were told to wait 3.3 s, of which the servers idled for two.

Seeds 1, 5, 13, 103, 104 and 202, which we tuned to. One run each.

| | Frames missed on clean links after the rejoin | Seeds whose worst listener got 99% | The last hears, s | Moved |
|---|---|---|---|---|
| Before | 0, 2, 17, 42, 169, 50 | 2 | 4.6, 5.2, 5.1, 4.6, 6.7, 6.0 | 5,584 |
| 1 | 3, 0, 5, 21, 446, 0 | 2 | 4.7, 4.9, 6.6, 4.9, 5.8, 6.4 | 2,990 |
| 1, and a slow server sends its queue on | 0, 0, 0, 0, 828, 0 | 4 | 4.7, 6.5, 6.7, 4.8, 6.5, 7.0 | 2,559 |
| 1 to 3, with fewer reports of queues | 0, 0, 0, 104, 3, 0 | 5 | 4.7, 4.8, 5.3, 4.9, 5.7, 5.5 | 3,647 |

Rules 2 and 3 were not run apart. Only 3 changes the rests, and only 2 what a seated listener does. The simulated rejoin takes twice as long as a real one.

Seeds 401 to 406 were not tuned to, and draw milder machines.

| With the rejoin | Frames missed after it | Seeds whose worst listener got 99% | The last hears, s | Moved |
|---|---|---|---|---|
| Before | 46, 0, 0, 85, 0, 0 | 4 | 6.3, 4.5, 4.5, 4.7, 4.5, 4.8 | 1,372 |
| 1 to 3 | None | 6 | 4.7, 4.5, 4.5, 4.8, 4.5, 4.7 | 442 |

`slow-machines.toml` itself passes on those six seeds, with settled gaps of 150 to 181 ms. Seeds 13, 103 and 104 still fail, on the standbys' share alone: 3.5, 3.6 and 7.6%.

## What failed

- **Sending nobody more away once a slow server keeps up** ([patch](what-the-paused-broker-hid-moves.patch)) was meant to spare the full hosts. The settled gap went from 229, 216 and 230 ms to 243, 272 and 365 on seeds 13, 103 and 104, with no fewer moves. On seeds 401 to 406 it saved a quarter of the moves, and lengthened two gaps.
- **Sending a slow server's whole queue on** ([patch](what-the-paused-broker-hid.patch)) made the rejoin longer, and the worst seed worse.
- **Asking no listener for news of queues while the server is late.** Those reports are most of what a host is sent as it turns slow. The rule took 28% off its extra pings, but requests to standbys tripled, and the gap went from 171 to 221 ms. We take it that the reports are what makes the server gray.
- We guessed that an empty server's lateness feeds itself, since it rose to 400 ms on some. A small case did not show that.

## What stands in the way

- The simulation gives each thread a core of its own, so it cannot show what a full host suffers. **Emptying slow servers still fills the others,** and only real machines can say whether a bound on that would be better.
- A listener whose server and standby stall together waits for its spare.
- After a region's loss the other cells are short of CPU. The slowest joins there gave up on hellos that were not answered in time, and were not told to rest. Rule 1 should spare them the slow servers, which was not measured.
