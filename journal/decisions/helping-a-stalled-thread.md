# Any awake thread runs an overdue turn

## The problem

At full size, 94% of the long gaps were on machines whose hypervisor was stealing time, and even the worst had an idle core.
A hypervisor stops one core at any instruction, and the guest does not move the thread that is on it. The hub and each shard had one thread, so one stopped core silenced a quarter of a server's listeners, or all of them.

## The fault on real threads

A signal stops a whole process, and a hook in the loop would stop it only where we chose. So the drill attaches to one thread of its own child with `ptrace`, interrupts it, and lets go when [the trace's stall](slow-machines.md) ends.
It does not stop the JVM's own threads or the kernel's receiving, and a system call that has begun is finished first. Threads stall independently, where a hypervisor may stop several cores together. So it is kinder than the real thing.

```sh
./stagecast bench fanout --crowd --listeners 5000 --standbys --frames-per-datagram 3 --threads 4 --server-cpus 0-3 --stolen-time 64
```

With the trace's worst machine and a healthy standby, the old code gave gaps of 202 to 272 ms, 119 to 125 ms at p99, and 5 to 10% from standbys. The final had 148 ms at p99 and 11%. Its gaps were 300 to 400 ms, with standbys that stalled too.

## Options

| Option | Verdict |
|---|---|
| Standbys cover just the stalled shard's listeners | Built for the simulation ([patch](helping-a-stalled-thread.patch), against 0.5.0), where a standby learns its listener's shard for free. It gained nothing clear: see below |
| Threads share snapshots of the waves, and any sends one that is overdue | Not built. It needs a second owner for keys, nonces and cursors, and does nothing for the hub, pings, repairs or the roll call |
| Every shard reads and merges the lanes itself | Not built. Each would need the links' sessions and its own merge, and the hub would still hold up the roll call |
| **Any awake thread runs the whole turn that is overdue** | Kept. No role changed |

`slow-machines.toml`, seeds 1 and 2, before any of the work between machines:

| | Worst gap, ms | p99, ms | Most concealed on a clean link, ms | From standbys |
|---|---|---|---|---|
| Neither | 314, 383 | 111, 107 | 259, 328 | 11.0, 7.7% |
| Standbys cover one shard | 337, 303 | 111, 103 | 284, 248 | 11.4, 8.3% |
| Threads help | 259, 276 | 90, 90 | 231, 205 | 14.2, 7.0% |

Cover takes two missed steps and a roll call to start, by when most stalls are over, and the hub's stalls still start it for everybody.

## The design

A machine, whether hub, shard or forwarder, keeps a thread of its own but is not tied to it.

- A turn takes the machine's `TurnLock`, for which nobody waits. After its own turn, each thread runs any sibling's that is 2 ms overdue for a timer or for mail.
- From then until the owner is back, the others run that machine on time, and every 5 ms for its socket.
- **A turn's datagrams leave after the lock is given up.** Nine tenths of a shard's time is the kernel's sending, so with the lock held a stall would nearly always catch a busy shard. Now it holds up one wave, whose listeners get their next bundle from a helper.
- Load is the machine's, not the thread's: a stall that a helper has covered is not counted.

**Order, age and fencing** need no new rule. One thread at a time is in a machine, so it notices nothing. Datagrams that a stall holds are already stamped, and are late or overtaken as on any network, which listeners and bridges handle by marks and ages.
Stock WHEP players cannot, so their packets still leave within the turn. AF_XDP's route notes named hops by a number of each thread's own, so those numbers are now the role's.

The simulation runs the same `TurnLock` wherever cores have stalls. It does not model a thread that runs a sibling's turn to save a wake-up, or gathering.

## What it gains

On real processes, by itself, on a busy machine: the worst gap fell from 237 ms to 104 and 123, and p99 from 125 ms to 65 and 67. Standbys sent 7.7 and 12.3%, against 6.8%.

Together with [the patience for a slow server](slow-machines.md) and [the savings](less-for-each-frame.md), three runs of 35 s each, alternately, on a quiet 32-core machine. Each run drew new stalls, and every frame arrived.

| The trace's machine | | Worst gap, ms | p99, ms | From standbys |
|---|---|---|---|---|
| 64, which lost 5 cores | Before | 243, 202, 272 | 119, 122, 125 | 5.1, 9.6, 6.4% |
| | After | 205, 130, 114 | 68, 67, 70 | 0.0, 0.6, 2.4% |
| 17, which lost 3 | Before | 151, 131, 101 | 57, 58, 59 | 0.0, 0.6, 0.6% |
| | After | 85, 109, 85 | 50, 49, 49 | 0.6, 1.1, 0.0% |

With no stalls p99 is 46 ms, of which the bundle is 40. On machine 64 the server takes 0.64 cores where it took 0.57, since it no longer falls back to larger bundles.

### In a cell

`slow-machines.toml`, with the work between machines and on slow links, on seeds that nothing was tuned to. Helping was switched off by hand. **The targets hold on two seeds of four.**

| Seed | Helping | Settled gap, ms (250) | Most concealed on a clean link, ms (350) | From standbys (3%) | p99, ms |
|---|---|---|---|---|---|
| 101 | Off; on | 186; 178 | 358; 117 | 0.8; 0.7% | 91; 87 |
| 102 | Off; on | 184; 195 | 467; 199 | 2.0; 1.1% | 93; 94 |
| 103 | Off; on | 352; 259 | 1,907; 2,496 | 5.6; 4.4% | 126; 118 |
| 104 | On | 322 | 966 | 7.1% | 123 |

Seed 103 showed a fault of its own. A wave that is stopped in its send has been stamped, so its listeners report a queue, and [were thinned for it](a-slow-link-gets-less.md). A server now takes its longest send of the last second off such reports.
On seeds 103 and 104, thinned deliveries fell from 2,460 and 765 to 32 and 5, and the concealment to 349 and 595 ms. The gaps were 296 and 377 ms and the shares 3.7 and 6.8%, so both still fail. Seeds 101 and 102 were not run again.

We did not find out why those two are harder. The scenario is harsher on threads than a real server: a wave takes 15 ms to send where a real one takes under 1, and the hub's datagrams cost twenty times as much without being fewer.

## Wrong guesses

- We expected fewer absences, and got as many or more. The hub is still stopped inside its turn now and then, and a server whose waves no longer waited had stopped asking for patience. The cure was the patience that follows a server's lateness.
- We expected the saved wake-ups to show as CPU. They did not, beyond the noise.

## What is left

- A thread that stops inside a turn still stops that machine, and the roll call covers the whole server. For WHEP the turn includes the sending.
- A server with one thread has no helper. Nor do bridges.
- A wave that is caught in a send is not sent again, so its listeners wait for the stall's end, or for the next bundle and a repair.
- A thread that stops in Java code holds up the collector's pause, and with it all threads.
