# Nobody rests while a server idles

## The problem

In [a full cell of real machines](../measurements/full-cell-with-shards.md), 99.9% of a crowd had rejoined after 3 s, and the rest took up to 2.4 s more while the servers were idle.
With half of the servers replaced, the survivors slowed to 25,000 to 35,000 joins a second after 2 s.

The simulation had shown neither, since its servers were all alike and never stalled. `FullCellTest` now has a case with two slow servers in eight, each of the eight slowed fivefold for 200 ms in turn.
Reading the queue and tracing that case's last listeners gave these causes.

- The queue measured its rate from its first moment, when the thread is busy with the crowd's questions to the door, and refused by that rate.
- Its window of 30 ms of work covered four hops between threads. Once those alone take over 30 ms, as on a full machine, the rate falls to 4 joins for each such excess, and the workers idle.
- A slow server told its excess to rest, and doors did the same whenever their three picks were slow, whatever the rest of the cell was doing. One listener was told to rest for 3.2 s.
- That rest grew whenever few were given a place, even if few were asking.
- Half of a cell has 160,000 seats, of which the crowd's old sessions held 100,000. A rejoin frees one of those only half of the time, and up to a second later. So the survivors were short of seats, and not only of CPU. This is arithmetic, and was not traced on the machines.

## What was tried

These are the milliseconds until the last of 1,000 simulated listeners hears, on eight servers. Each row includes those above it. The uneven case has 2,400 ms of work.

| Change | Uneven servers | Half replaced | Refusals in the uneven case |
|---|---|---|---|
| None | 3,400 | 6,400, on an earlier build | not counted |
| A queue of 2 s with a window for each stage, overdue seats not counted, and hand-over to the wait that a door's pick would have | 3,400 | 5,300 | 2,555 |
| Hand-over only beyond the cell's even wait | 3,300 | 5,700 | 367 |
| Those sent on ask a door again, and doors prefer short queues more | 3,200 | 6,200 | 449 |
| Reports aged by their rate, and a smaller window at the workers | 2,900 | 6,000 | 564 |
| Doors refuse by the whole cell's wait, and rests grow only with the crowd | 2,900 | 5,300 | 745 |

**The first hand-over rule made a herd.** One idle server dominated what a door would pick, so the other seven sent on nearly all that they had, and 414 of 1,000 queued there.
**The second left that server idle,** since those who were sent on tried only the other two servers that a door had named a second earlier.

Two other cases were measured before and after all of it. A second crowd that needs the seats which the first left behind took 6,700 ms, and 2,300 to 2,500 in the course of these changes.
Apps that resume while half of the cell is replaced took 2,800 ms, and now take 1,200.

## Restored tickets

They now wait in a queue of their own, since a shared one would have no steady rate. So a cold server is no longer buried by them, and hands them on like any others.

They had been let into the reserve on trust, which let apps that had left oversell a cell. The directory's verdict now says whether the participant still has a seat, and only then is no free one needed.
That made it safe to go beyond the reserve, as a failover does. Otherwise a fifth of the crowd has to wait for new servers to start. This took the case above to 2,100 ms, and the rest came from doors that stop naming a server once the roll call has lost it.

## Standbys after the rush

A standby costs its server a hello, a ping and their mail, and no listener needs it for its first frame. The server could withhold the name, but its listener would then have to search if the server died.
So the listener keeps the name and the voucher, and dials late. If the server dies first, the gap is 300 ms at a round trip of 20 ms and 390 ms at 200, with six frames a datagram (`DeferredStandbyTest`).
What this and the earlier bundling gain was not measured apart, since the simulation's workers do not share cores with its audio.

## The longer queue collapsed in a flood

`bench joins --rates 6000,6000,6000,6000` overloads a cold server on two cores. With the queue of 2 s it never recovered: it completed 2,000 to 2,900 joins a second, where 0.3.0 came back to 5,900.
Its listeners give up after 5 s, so by the profile over half of the turns went to those who had left. A queue that has stood for 3 s therefore serves its newest joins first.

## A rush that outgrows its first cell

In `RushTest`, 102 listeners came at once to three cells of 40 seats. They filled the cells one after another, and each took half a second to be known as full, so the last heard after 1.7 s and had been told `OVERLOADED` on the way.
A server now reports at once when it fills, and a listener who was sent on asks for a fresh order of cells. For its first 900 ms it also takes no single server's word for the cluster's, as it already did with doors. That last change alone was not enough.
Reporting at once when a new server opens was tried too. It gained nothing in `FullCellTest`, and the server gave newcomers the seats that it did not yet know to be owed to the reserve (`ReserveTest`).

## What real machines showed

A full cell then rejoined in 4.2, 3.1 and 5.4 s by token, and in 2.4, 2.3 and 1.8 s by resumption, with gaps of 1.1 s just after the first rejoin of each. The traces gave two causes.

**The hand-over shuffled the crowd.** Real rates swing so much that it began after 600 ms, while every server still had over a second's work. Some listeners lost their place five times, and servers sent 780,000 on.
It now waits until servers are about to run dry, and never happens while the directory is behind. Whoever loses a place goes to the front of the next queue.
Waiting for a short even wait instead was built too. It sent on under half as many, but left new servers idle, and half replaced took 6,200 ms against 5,400.

**One host took in its clients' datagrams up to 1.5 s late,** and all of the slowest 200 of the plain rejoin sat on it. Its queue looked empty, so the hand-over fed it. `SlowWayInTest` has such a server, and showed what the listeners did wrong.

- Each time of being sent on made a listener more patient with silence, and one slow door made it wait 1.2 s for each probe. Neither does now.
  An app that resumes also asks a prompt door again when all three servers are silent. When every newcomer did so, 34 of 300 in `OverloadTest` were still outside when its lossy network shut the servers.
- A listener holds back its first frames if they look nearly too old, until a ping is answered. It counted that as hearing, so it never turned to its standby. That was the second or more from seat to audio.
- Once its standby had answered, it repeated its ping to the slow server every 40 ms.

In that test the last listener heard after 2,900 ms by token and 2,700 by resumption, and now after 2,300 to 2,400 and 1,600. These were not timed apart.

**The gaps did not show in that test.** A likely cause did in `SettlingTest`: a standby had to answer within 100 ms of the usual time to be used, which in a stampede few do. Half of the server's delay is now enough.

## What it costs

- For the first 3 s of a flood, joins that have been abandoned are still worked on. After that, some wait 3 s in vain while later ones pass them.
- If listeners' pings stop for over 3 s during a rush and then return, their server can have more listeners than seats.

## The exact rules in 0.4.0

- **Order.** A listener who says that it has lost a seat goes before all newcomers. Within each of the two kinds, the clients' hosts take turns, so a host that floods the server waits only behind itself.
  Once a queue has not emptied for 3 s, it serves the latest newcomers first, since the others may have given up.
- **Length.** The queue takes a join that it expects to reach within 2 s, at the rate that it has lately kept. In its first 400 ms it does not know that rate, and takes everybody. A join that has still not had its turn after 3 s, or plainly will not, is sent to another server.
- **Balance.** Each server works out how long the wait would be if the cell's servers shared all who wait by their speed. Once a quarter of them are about to run out of work, it sends on those whom it would keep a quarter longer than that, plus 100 ms.
  They ask a door again at once, and an SDK listener with a token goes to the front of the next queue. So slow and quick servers finish a crowd together.
- **Refusals.** A client is told to rest only while the cell as a whole has more than a second's work, or no other server has seats. It then comes back in 0.25 to 1 s. While over four times as many ask as are served, that time grows, to 5 s at most.
- **Pauses.** The queue slows to 100 joins a second while the thread's audio is late, and stops while the server has no seat or no CPU for another listener. If another server may have a seat, all who wait are sent on.

In a sold-out cell, seats that come free go to displaced listeners first. The doors share how many of those they could not seat in the last 3 s, and refuse newcomers until more seats than that are free.
This holds for clients that ask a door. A browser that dials a server directly can still take such a seat.

When a crowd rejoins, the sessions that it left still hold seats and are sent audio. So for 7 s after joins have had to wait anywhere in the cell, a seat whose ping is overdue does not count against newcomers.
Its listener keeps it all the same, so a server can have more listeners than seats for a while. Once the ping is a second overdue, the listener is challenged, and its audio waits for the answer.

Two more things give way to a rush. A thread at which joins wait bundles up to six frames, if it is more than a quarter busy. And an SDK listener whose join had to wait dials its standby 1.2 to 1.8 s later, or as soon as its server falls silent or its audio comes late.

A standby's ticket is never queued. Apps that [restore a saved ticket](../../docs/protocol-listen.md#joining) wait in a second queue, which follows the same rules but does not stop for lack of seats.
While the directory still has such an app's earlier seat, the app adds nobody to the cell, so a full server takes it too. That holds up to the end of its reserve, or up to twice as many while it has the CPU and the network for them.
An app whose earlier seat has ended needs a free one, like any newcomer.
