# A rejoin on full hosts

## The problem

On real machines a cell of 200,000 rejoined in 3.4 to 4.7 s, where 2 is the target. The reports had only the last listener's trace. So each drill now splits every join's wait into steps, and the voice servers count theirs.
The question for the machines was which step a crowd waits in. `rejoins-one-cell.toml` ran on 20 voice hosts and 26 listeners' hosts of 8 cores.

## Where the time went

[The first run](../measurements/failed/rejoins-one-cell-1.json.gz) had three rejoins, with 11 to 12% of the voice hosts' time stolen. These are mean milliseconds in the second.

| Those who heard in | How many | Hellos each | A door | An offer | Their own key exchange | Admission | Between tries | First frame |
|---|---|---|---|---|---|---|---|---|
| Under 1 s | 58,353 | 1.11 | 174 | 76 | 9 | 414 | 2 | 45 |
| 1 to 2 s | 123,776 | 1.67 | 199 | 104 | 12 | 1,063 | 35 | 53 |
| 2 to 4 s | 17,871 | 1.94 | 290 | 160 | 13 | 1,459 | 203 | 67 |

Admission was 290 ms in the queue that served a join, 110 for its token, and 150 for the directory and the receipt. The rest was spent in queues that sent it on.

| Cores of the voice hosts' 160 | Before | First second | Second | Third |
|---|---|---|---|---|
| Shards | 27 | 46 | 42 | 34 |
| Hubs | 9 | 16 | 15 | 14 |
| Workers, which check keys and tokens | 0 | 19 | 18 | 2 |
| The rig's trunks | 10 | 18 | 12 | 11 |
| Stolen | 19 | 16 | 14 | 15 |
| Idle | 73 | 22 | 26 | 52 |

**The hosts were full for 2 s, and the work that seats a listener got an eighth of them.** Workers run below the audio threads, and those still sent nearly every frame to the sessions that the crowd had left.
Hosts then seated between 120 and 3,600 in the first second, with no time stolen from some of the slowest. Their queues took those rates for lasting ones, and turned joins away 129,000 times.

## What changed

| Change | Why | Its own gain |
|---|---|---|
| With under a quarter of its pings in a rush, a thread holds all audio until each listener answers | The check took 0.6 s to give a verdict, and only then held it | In the model, 23% took over 1 s, where 33% had |
| It holds its standbys too | A rushed server misses the roll call, and its standbys then played to the departed too. Standbys sent 7% of a 15 s phase's frames, against 1 to 3% before it | Not measured apart |
| For its first 800 ms, a queue sends nobody away unless others are running dry | Its rate until then can be a tenth of the true one | In the model, 3,800 turned away for 6,300, and the last at 1.93 s for 2.07 |
| A queue twice as long as the cell's even wait sends on, where it told to rest | The rest took a second, and ended at the same slow server | In the model, 4 took over 2 s, where 14 had |
| A thread whose audio stays late sends its joins on at once, if over a quarter of the servers idle | Each visit to its queue cost 400 ms | In the model, the last at 1.83 s for 1.93 |
| Whoever is sent on asks the door that it asked before | It asked the overloaded server, and those got twice the questions of others | Not measured apart. Asking any door gave 2.0 s for 2.4 |
| At least 16 joins are at the workers, for 2 | The window was 20 ms of the measured rate. Where a hop between threads takes longer, that holds the rate down by itself | With 20, on four full real cores: the same mean, and 1,400 to 2,300 turned away for 4,000 |
| A join that replaces a seat waits until a new leader has all seats | The leader refused those whose seats it had yet to learn | 29 of 90 were refused in `DesertedSeatsTest`, and now none |
| A listener whose servers are all silent waits one round for its cell's doors, for two | Its cell has had the first already | With five simulated cells, 3 of 900 took over 2 s after a cell's loss, where 74 had |

Each figure is one seed or two runs. The *model* is [a patch](a-rejoin-on-full-hosts.patch) of the simulation, in which workers get only what the other threads leave of their cores. With all the changes, its last listener hears after 1.80 s for 2.47, or 2.7 for 3.6 with half of the servers replaced.
Two bugs were found on the way: [joins with no answer](../bugs/joins/no-answer-for-ten-seconds.md), and [seats that only looked free](../bugs/joins/deserted-seats-hide-free-ones.md), which is what the listeners of a lost cell or region waited for.

## On real machines

Each run had other machines, and other changes came between them. The last is of `final-one-cell.toml`. The figures are seconds, for each rejoin of a run.

| Build | Stolen from the voice hosts | Half had heard | 99% | The last of half of the hosts | The last | Turned away, thousands |
|---|---|---|---|---|---|---|
| 684fdb3e, before | 11 to 12% | 1.25, 1.32, 1.22 | 2.3, 2.4, 2.3 | 3.1, 3.3, 2.9 | 3.6, 3.7, 5.3 | 62, 129, 71 |
| [74e8b274](../measurements/failed/rejoins-one-cell-2.json.gz) | 12 to 20% | 1.10, 1.06, 1.10 | 2.3, 2.1, 2.5 | 2.6, 2.5, 4.3 | 3.2, 2.6, 4.5 | 29, 42, 31 |
| The same, with the leader killed | About 18% | 1.65 | 3.9 | 5.2 | 5.9 | 149 |
| The same, with half of the servers replaced | About 12% | 2.67 | 6.9 | 8.3 | 9.4 | 239 |
| 06562fe1 | 6 to 11% | 0.86 | 1.35 | 1.50 | **1.73** | 15 |

The first two runs were void, since listeners' hosts fell behind. The second's figures leave out the time for which such a host was starved, and the first's do not.
None of these builds held the standbys or waited for a new leader. Those changes came from the second run, whose directories refused 98,777 joins for lack of an earlier seat.

## What stands in the way

- **CPU.** A rejoin takes about 110 core-seconds beside the audio, or 550 µs a join, of which the workers have a third. The hosts have 70 to 110 cores to spare. So the crowd needs 1 to 1.5 s, and a phone's detour from a slow host adds 0.5.
- **The directory's thread** was full in the second second, so quicker servers would gain little. A new leader must also take in every old seat.
- **With half of the servers replaced,** the others have 160,000 seats for 200,000, and the new ones' compilers took 11 to 22 cores of the same hosts.
- **A lost region** leaves 1.2 million on the hosts of 800,000. At this cost of audio, that is over nine tenths of the cores that are not stolen.
- **Starved listeners' hosts** hold datagrams for seconds, whatever the relay does.

## Wrong guesses, and what was not built

- **`Headroom` holds rejoins.** It refused at most 50 of 600,000.
- **The clients' key exchanges.** They waited 10 to 20 ms on average, and for seconds only on hosts that had lost most of their cores.
- **A cheaper join.** In a profile of a voice server, the curves were a tenth of all its time in a series of rejoins, and no other part of a join was over 3%. Sending and waking were three tenths.
- **A ticket that another cell takes,** in place of a key exchange. After [a lost cell](../measurements/failed/lost-cells.json.gz) a join spent 95 to 155 ms at its server, and 500 to 900 noticing the loss. It would also give up the cells' isolation.
- **Sending joins on from any thread that stays late** let two servers, each 50 ms late and so not yet busy, take each other for idle. `LateServerTest` found it. Only a server that says it is busy now sends them on.
- **Telling a client sooner that it is queued,** to save its repeat, gained nothing in the model.

## The exact rules

These change [the earlier ones](no-cliffs-at-the-door.md#the-exact-rules).

- **Holding audio.** A thread keeps the share of the due pings that came, over as many as would begin a check. Time counts only in steps in which it read some datagram, so a way in that stands still holds nothing. It holds during a check, in a rush, below 25%. A held standby is challenged if it plays, and any request frees it.
- **Sending on.** After 400 ms, if a quarter of the servers are nearly dry, beyond 1.25 times the even wait and 100 ms. Otherwise after 800 ms, beyond 2 s and twice the even wait, while that is under 2 s.
