# Judging 60 million frames a second without trusting the relay

## The problem

The final has 1.2 million listeners on about 150 hosts, and plays 60 million frames a second. The promises are about the worst of those
listeners and about every one of those frames, so sampling will not do. A log of 16 bytes a frame would be a gigabyte a second (arithmetic, not
tried). And the judge must not take the relay's word for anything: a relay that is wrong about a frame's age is exactly the one to catch.

So each listener is judged as it plays, on its own thread, and hosts do not talk during a run. That leaves one hard question. A listener
that hears nothing for two seconds must know, by itself, whether the speaker was silent or the relay was.

## What a listener can know

Three designs were considered on paper; only the last was built.

| | Why not |
|---|---|
| Ask the speaker, through shared memory | Works on one host only, so the final would run on a different judge from the tests. |
| Work everything out from the seed | Pauses in speech can be drawn in advance. How long a hand-off takes cannot: it is a result. |
| Put it in the payload | Chosen. |

A frame carries its slot (which is its capture time, on a 20 ms grid), a count of the frames *owed* so far, and check bytes. Between any two
played frames, the slots that passed less the frames that were owed is silence, whatever caused it. The capture time is the grid's and not the
moment of sending, so a speaker thread that runs late adds to the latency rather than hiding it.

"Owed" is deliberately not "sent". If the speaker's SDK has lost both brokers and refuses a frame, the count still goes up, and listeners
report a gap. Counting sent frames would have excused the worst outage there is. `PlayerTest` kills all brokers and expects that gap.

Two cases have no stamp at one end: the wait for a first frame, and a listener that never resumes. For those a host keeps the 100 longest of
each kind, and the judge subtracts the script's pauses and the hand-offs that the speaker's host recorded. Those that do not fit are charged
as the shortest that did, with nothing subtracted. The bound on memory can only count against the relay.

A DTX frame has 3 bytes: 12 bits of slot and 12 of check. That is enough for order, age and bytes (a frame over 82 s old fails the check,
but for 1 chance in 4,096). It has no room for the count, so a lost DTX frame goes unnoticed. A listener hears nothing either way.

## Across listeners

"No fenced frame after the successor's first, anywhere" looks as if it needed every play time. It needs two for each grant and broker epoch: the
first play and the last, which merge by min and max. The price is the count: between threads an overlap counts once, however many frames it had.
The limit is 0, so nothing is lost.

Linearizability needs no search either. Grants are numbered and no room name is used twice, so the order of writes is known, and each answer is
checked against the writes in force and against earlier answers. A lost write can hide behind a later one, so a probe writes to a fresh room each
time. Assignments are the weak spot: they are read back for a sample (32 listeners, and 1 in 5,000), not for all.

## Measured

On a shared 32-core EPYC machine at a load average near 50, with made-up frames of 60 to 100 bytes through the 165 s of `final.toml`:

| Listeners on a thread | Cost of judging a frame, without reading the clock | The host's record |
|---|---|---|
| 2,000 | 52 and 55 ns (75 in the first, uncompiled pass) | 143 KB |
| 16,000 | 63 ns | 182 KB |

A simulated listener costs about 18 µs for each datagram, so the judge is 1% of the load generator at most.

## What I got wrong

- **One worst gap for each cell and second** (860da5b). With 30% of listeners on lossy links it sat near 200 ms for the whole run, from waits for
  repairs, and a dead voice server (80 ms on a clean link) did not show in the plot. Clean and lossy links are now kept apart.
- **A stuck hand-off passed.** Its silence is no gap, by definition, so a room could stay mute for good under `gap_ms = 500`. It now fails by itself.
- **`delivered_of_link_allows` flattered the relay.** Losses in faults and lost beacons shrank its denominator, while its numerator counted only calm speech.
- **The audit raised two false alarms:** a listener seated just as its room ended, and a newer assignment read between its commit and the
  listener's hearing of it. Both were races in the check. A newer assignment now has the 10 s that the promise gives it.
- **The first real runs measured the load generator.** With 12,000 listeners from cold, clients fell 10 s behind while the JVMs compiled. Hence the sound check.
  It was not enough for `example.toml`, whose 2,000 listeners still fell 17 to 18 s behind in four runs on 12 shared cores, with and without a
  simulated show as a further warm-up. I blamed the busy machine. The cause was arithmetic: 1,000 listeners on a thread at 50 datagrams a second
  and about 20 µs each is all of it. The speaker shared such a thread, sent only expired frames, and in a run on 4 cores 250 frames were played in all.
  A thread now has 400, and main speakers have their own; the next run on those 12 cores, with the machine less busy, passed with 169 ms of lag. The judge called each of those runs void, which is what that verdict is for.

## What I would not change

In the cold run two frames were played at 442 and 471 ms, by a thread that was preempted between the SDK's look at the clock and the judge's. Taking
the SDK's reading as the time of play would remove such cases, and would also hide an SDK that looked too early. The judge keeps its own clock.
Lateness alone does not turn a void run into a failure.

## What the shipped scenarios found

- A new cell never served: its voice servers took a catalog from before the cell existed, found no bridge in it, and dropped every link.
- A paused voice server read old renewals on waking, and sent to a departed listener for 10.3 s.

## Judging WHEP players in 0.4.0

- For WHEP, age and fencing are judged [as a frame leaves the server](../../docs/promises.md#which-promises-hold-for-which-client). The judge uses the time at which the listener's kernel received it, and drops copies.
  That time excludes the simulated link and the clients' lag. It includes the delay of a real network or a trunk, which counts against the old speaker and could hide an overlap as short as the smallest delay.
