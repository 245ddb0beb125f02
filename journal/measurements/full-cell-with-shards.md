# One full cell, with shards and one queue for joins

## The question

0.3.0 took 6.3 to 12 s to seat a full cell again, though its simulation took under 5. So the simulation lacks whatever made the difference, and 32 cores play a twentieth of the listeners.
Does the new path of a join seat 200,000 in 3 s by token and 2 s by resumption, and if not, where do they wait? And are the gaps of `final-one-cell.toml` the relay's or the rig's?

The smallest cluster that answers this is the one that 0.3.0 failed on: 44 machines of 8 cores. The plan was rehearsed on eight loopback hosts with 600 listeners.

## The first runs, at bbc58677

All four were void, because simulated listeners on three to five hosts lagged by seconds. The hosts' hypervisors took up to 40% of their time. The cluster cost 81 core-hours.

| Scenario | Plain | Leader killed | Half replaced |
|---|---|---|---|
| By token | 6.5 s | 7.7 s | 13.8 s |
| Again, without the records of three hosts | 6.7 s | 8.8 s | 12.5 s |
| By resumption | 59.7 s, and 6,788 never heard | 37.8 s | 11.1 s |
| Again, likewise | 21.3 s | 19.1 s | 19.8 s |

- **By token,** the median host was idle again after 3 s. The rest is a tail.
- **By resumption, the cell collapsed and stayed down.** Voice hosts went from 58% to 90% busy, and the queue towards the listeners grew to 3 s. Each listener then sent 15 to 20 datagrams a second, where it sends 0.7 at rest, and that kept the queue full.
  4,140 joins were neither seated nor refused within 10 s. Resuming is so quick that everybody is seated at once, and nothing in the simulation had limited a machine's network.
- The second pair was meant to bring profiles. They were too large to be copied, and the machines were given back before that was noticed.

## The second question

The storm has been reproduced in the simulation and fixed there, and a server that is short of CPU now sends its queue on. Do the collapse and the tail go on real machines too?
This time 52 machines are started, and the eight slowest in a short test are left out.

## The second runs, at 2a578a76

These hosts lost little time to their hypervisors, so part of the gain is theirs. The cluster cost 81 core-hours.

| Scenario | Plain | Leader killed | Half replaced | Verdict |
|---|---|---|---|---|
| By token | 4.0 s | 5.4 s | 8.8 s | failed |
| Seated after 3 s | 99.9% | 98.8% | 63% | |
| By resumption | 3.9 s | 1.6 s | 5.0 s | void: simulated listeners lagged 248 ms |
| Seated after 2 s | 99.3% | all | 94.6% | |

- The collapse is gone. No run broke order, age, fencing, joins or records.
- The last 0.1% take a second or two more than the rest. With half replaced, the survivors seat only 25,000 to 35,000 a second from the third second on.
- `final-one-cell.toml` failed, and was not void. The worst listener got 94.9% (limit 99), and the rejoin took 5.6 s (limit 5). The worst gap was 475 ms, and the hand-off's silence 483 ms.
  The rig's trunks took up to 1.3 s, and servers left out 1.5 million deliveries because they took that for a full network. Most of the lost frames came while the registry's leader was down, which touches no audio.
  Outside the rejoin, only one voice host had trunks later than 250 ms, in 12 periods. So one slow machine may explain the worst listener, and its listeners did not move away.

### Where the slowest 200 waited

- **By token,** all waited for a seat, and not for audio. They are spread evenly over the servers and over the listeners' hosts, so no slow machine explains them.
  Servers turned away 810,000 tries, and were idle while these listeners were still out. That points to the retry delays: the queue takes only a second's work, and whoever is turned away stays away about as long again. This is inferred, not traced.
- **By resumption, with half replaced,** 155 had their seat on one server and waited over half a second more for audio. Restored tickets pass by the queue, so nothing spreads them.

## The third question

Servers now hold two seconds of joins and pass the excess on, and standbys play for a server that alone is slow. Both were shown only in the simulation, which missed the tail before.
Does the tail go on real machines, and does `final-one-cell.toml` pass on 44 machines that nobody has picked, as the full size will have to? The stampedes get 26 hosts of listeners, since 20 fell behind.

## The third runs, at 4901f4cd with DNS names added

The cluster had 52 machines, and cost 74 core-hours.

| Scenario | Plain | Leader killed | Half replaced | Verdict |
|---|---|---|---|---|
| By token | 4.2 s | 3.1 s | 5.4 s | failed; one gap of 1,138 ms |
| By resumption | 2.4 s | 2.3 s | 1.8 s | failed; one gap of 1,065 ms |

The last listeners had been sent on five times or more, or had waited 1.2 s twice for dead servers. Both long gaps were on hosts whose incoming trunks ran late.
`final-one-cell.toml` was void, because one host's listeners fell 307 ms behind, which also made a gap of 591 ms. It met its other limits: the worst listener got 99.49%, the rejoin took 3.3 s, and the hand-off's silence was 220 ms.

## The fourth question

Whoever is sent on now goes first, a join costs about half, and a thread of simulated listeners leaves a core that is being stolen. Does a full cell pass now? That decides whether the full size is worth its machines.
If it does: does `final.toml` pass on 256 machines, where nobody can be left out and the regions are 40 to 150 ms apart? It was rehearsed on ten loopback hosts with two cells.

## The fourth runs, at 5feee301

Both were void. The middle one of these 50 machines was a fifth slower than before in the short test. They cost 117 core-hours, of which about 65 were spent idle between steps.

| Scenario | Result |
|---|---|
| `final-one-cell.toml` | The listeners of two stalling hosts fell up to 1.5 s behind and had gaps of 20 s, and 1,105 joins went unanswered. Without those hosts: a gap of 1,261 ms, the worst listener at 85.6%, and a rejoin of 3.8 s |
| By token | 4.3, 3.1 and 5.5 s, with listeners up to 882 ms behind and a gap of 4.5 s |

So a full cell has not passed, and the full size was not run.

### What was the machines'

- **One listeners' host collapsed, not two.** It was 267 ms behind after 14 s, with a quarter of its listeners, so fewer listeners would not have saved the run. About three of its eight cores went to something other than the drill's threads, which we take for stolen time.
  The second host was sound until 116 s. It fell at most 414 ms behind, and its key exchanges waited 182 ms.
- **That collapse did not hurt the other hosts' listeners.** In its three long spells (44 to 68, 89 to 108 and 116 to 125 s), the 180,000 listeners on steady hosts missed 25 settled frames in all.
  They missed 35,066 at 114 s, when one voice host's trunks were 510 ms late, and 26,762 in the five seconds after the rejoin.
- **Slow voice hosts did.** All 37 gray episodes were on six of the 20, which had 4.3 to 5.3 cores busy. Four of those did all the thinning, and had every steady host's worst listener. Twelve never saw a full network, though they had the same share of the stalled listeners.
- Servers were covered as absent or gray about 440 times, against 70 in the run before. That is the likely source of most of the standbys' 7%.

### What was the rig's

- **Key exchanges starved.** A thread ran them only when it had read everything, and a client's timers stand still until its turn. That explains the wait of 17 s, and probably the 1,105 half joins, which were all on that host. Each turn now runs at least one.
- **A backlog feeds itself, but ends.** That host's listeners sent up to ten times their usual requests, and were sent up to twice the audio. They recovered three times. Hiding the backlog from the SDK would also hide it from the SDK's check of age, so this stays.
- **Nothing shows that leaving a stolen core does harm.** Hosts that lost about three cores fell up to 5.8 to 13.5 s behind in the first four runs, and 0.6 to 1.5 s in these two. Their trunks were later, though: 2.1 s against 1.2.
  Threads that leave home may crowd the cores that carry the network. The builds differ in much else, and this was not tried alone.

### What was the relay's

In the simulation, a random 5 to 33% of listeners behind one full network cost the others no frame and no move.
But when that network had the 20% who had joined first, a server turned gray, left out 18,041 deliveries and sent 80 sound listeners away. Its panel was still whoever had pinged first, since draws replaced them only over 15 s.
[That was fixed afterwards](../bugs/listening/panel-of-the-first-to-join.md).

A rejoin opens the same window, and listeners in trouble ping most. Whether that added to the thinning after 135 s is not known, because the records do not say who was on a panel.
We did not reproduce that thinning otherwise. A server whose link carried 30% just after a crowd joined, or after a stall of the whole cell, turned gray and thinned nothing, though its worst listener missed 11 to 13 frames.

### Which hosts void a run

These are the listeners' hosts of all twelve runs. *Other work* is a host's busy cores less those of the drill's listener and trunk threads, from 5 to 25 s.

| Other work | Hosts | Fell over 200 ms behind |
|---|---|---|
| under 0.5 cores | 181 | 6 |
| 0.5 to 2 | 57 | 7 |
| 2 or more | 18 | 12 |

So a short run under load finds the worst hosts, but stolen time also comes later. If 3% of picked hosts fail independently, 20 of them give a valid run one time in two, and 121 one time in 60.
Most of these runs were of older builds, so that is on the gloomy side. Still, the full size needs cores that are not shared.

## The fifth question

A server's panel is now drawn by lot, and a newcomer waits less for dead servers. Do the thinning and the tail go on a full cell?
And does the rig play `finals-night-hosts.toml` across machines at all? A fifth of it runs on the same 52 machines, because a fault of the rig would waste a run at full size.

## The fifth runs, at 2057eae9

Neither was void, and neither broke a promise about order, age, fencing, joins or records. The cluster cost 59 core-hours.

| By token | Plain | Leader killed | Half replaced |
|---|---|---|---|
| Seconds until all hear | 2.9 | 2.5 | **5.6** |

[That run](failed/stampede-full-cell-fifth.json.gz) failed its limit of 5 s. Its worst gap was 348 ms, so the gaps of 1.1 s did not come back.
The last listener was sent on four times. One door took 900 ms to answer it, so it then waited 2 s for its first probe, which went to a dead server.

[A fifth of the night](failed/night-at-a-fifth.json.gz) had four cells of eight servers, a final of 120,000 and 10,000 rooms. The rig played it well. It delivered 99.9996% with a worst gap of 398 ms, and a lost region's listeners heard again in 1.7 s.
It failed two limits. One cell's latency was 274 ms at p99, and a hand-off was silent for 1,379 ms when the registry's leader was killed.

## The sixth question

[The full size did not run](full-size.md), so one cell is the largest final that this release can still be shown. Does `final-one-cell.toml` pass on the last build, and do resumptions rejoin in 2 s?

## The sixth runs, at f603c34a

Both failed, on 52 machines, which cost 62 core-hours. Their reports were lost before they were committed, so these figures are from notes taken when they were read.

`final-one-cell.toml` was not void, and had no violation in 1.1 billion frames. It failed one limit: its worst listener missed 9 of 552 frames after the rejoin.

| | Measured | Limit |
|---|---|---|
| Frames delivered to the worst listener | **98.4%** | 99% |
| Frames delivered | 99.9999% | 99.9% |
| Worst gap | 403 ms | 500 ms |
| Latency at p99 | 107 ms | 250 ms |
| Silence at the hand-off | 217 ms | 500 ms |
| Until all hear after the rejoin | 3.0 s | 5 s |

The faults cost no frame.

By resumption, all heard again after 2.4 s in a plain rejoin, 3.1 s with the leader killed, and 2.9 s with half of the servers replaced. The target is 2 s. That run's worst gap was 629 ms.
