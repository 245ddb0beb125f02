# The final on real machines, after the fixes for stalls

## Questions

1. One cell now has a verdict, and misses one limit narrowly. Does `final.toml` have one at full size, with its far regions and its lost cell? Are thinning and moves back below those of 0.5.0?
2. Do the push's three rows hold, now that deserted seats and late offers are mended?

Each runs once, on one cluster.

## The answer

**Both runs were void, and would have failed.** They are much better than [the last](cells-and-finals-of-0.6.0.md), on machines that lost as much time. Neither had a violation, and every join was answered.
What is left is mostly on 14 of the 112 listeners' hosts, which fell over 200 ms behind while the watchdog did not count them as stalled.

## One cell first

[`final-one-cell.toml`](failed/final-one-cell-0.6.0-5.json.gz) on 06562fe1 is the first run of a full cell on this release that was not void. Its voice hosts lost a tenth of their time.
It **failed** one limit: its worst listener got 98.8% of the frames, having missed 7 of 567 after the rejoin. The worst gap was 368 ms, the rejoin took 1.7 s, and nothing was thinned.

## The final

[One run](failed/final-0.6.0-2.json.gz) on 49610641, on 247 machines of 8 cores. The voice hosts lost 17% of their time. The watchdog excused 3.8% of the listener-seconds. The limits are [those counted for 0.5.0](where-the-time-goes-in-0.5.0.md).

| Phase | Half of the hosts | 90% | The last | The limit | 90% in the last run |
|---|---|---|---|---|---|
| Worst gap on a clean link, with no fault | 303 ms | 333 ms | 2.6 s | 60 ms | 444 ms |
| The same as a voice server dies | 407 ms | 439 ms | 6.7 s | About 120 ms | 519 ms |
| The same as a machine vanishes | 369 ms | 397 ms | 7.3 s | About 120 ms | 1,032 ms |
| The same as a broker is paused | 664 ms | 1,036 ms | 2.5 s | 60 ms | |
| A cell of 200,000 rejoins | 1.7 s | 2.0 s | 6.2 s | 0.25 s; 0.5 for phones | 3.5 s |
| A cell is lost | 2.2 s | 2.4 s | 2.8 s | About 1 s | 7.5 s |

The watchdog's [new rule](../decisions/a-starved-host-has-stalled.md) takes time off this run's gaps and waits, and did not off the last's. That touches the last host far more than the 90%.
From capture to play in the speaker's region, a frame typically took 61 ms, and the slowest 1% took 146. In the rejoin a first frame typically took 0.84 s, and the slowest 1% took 1.5.

| Of the voice hosts' 960 cores, with no fault | This run | The last | 0.5.0 |
|---|---|---|---|
| Sending | 132 | 138 | 167 |
| Computing | 64: shards 37, hubs 20 | 80 | 108 |
| The rig, and the network's tunnel | 164 | 174 | 172 |
| Stolen | 166 | 169 | 176 |
| Idle | 433 | 399 | 337 |
| On disk | 0 | 0 | 0 |

The voice servers took 196 cores, against a target of 170 and a limit of 113. Their threads waited for a core as long as they ran.

| One run each | This run | The last | 0.5.0 |
|---|---|---|---|
| Frames delivered | 99.78% | 98.3% | 98.1% |
| Frames thinned | 14 million, and 12 million of standbys' | 105 million, with standbys' | 15 million |
| Frames sent by standbys | 3.3% | 5.2% | 11% |
| Listeners who were moved | 477,000 | 684,000 | 264,000 |
| Joins with no answer for 10 s | 0 | 265 | 2 |

The judge now also takes a host's stalls off those 10 s. The 557,000 listeners of hosts that never stalled got 99.984% of their frames. Their worst got 98.3%, their worst gap was 1.3 s, and they rejoined in 2.5 s.

**Why the last were last: a slower machine.** The last host of most phases had 3 to 4 of its 8 cores stolen, which is just under the watchdog's half, and its clients needed 3. Its listeners then sent seven times their usual datagrams.
Voice hosts that lost a quarter of their cores had 29% of the time, and 81% of the gaps over 250 ms.

## The push

[One run](failed/push-0.6.0-2.json.gz) followed on the same machines, with 3,000 look-ups a second.

| Longest wait for a first frame | Half of the hosts | 90% | The last | Typical; slowest 1% | Required | 90% in the last run |
|---|---|---|---|---|---|---|
| 1.2 million arrive in 5 s | 1.7 s | 2.0 s | 8.1 s | 0.29 s; 1.1 s | All hear 8 s after the first came | 7.5 s |
| A cell rejoins | 2.4 s | 2.8 s | 6.0 s | 1.1 s; 2.0 s | 2 s | 10.2 s |
| A region is lost | 4.7 s | 5.6 s | 8.9 s | | 5 s | 16.3 s |

1.19 million had seats 6 s after the first came, and the count no longer swung. All but 3,500 heard within 2 s of their own arrival. After the region's loss, 97.5% heard within 4 s.
So each row holds for nearly everybody, and none for the last listener. In the first two that listener's host was starved. In the third the slowest were refused by one server after another.

## What stands in the way

1. **Listeners' hosts with 3 to 4 cores stolen.** A final has no more cores for them. Its control hosts use a tenth of theirs, which would give about eight more hosts.
2. **A paused broker** gave over half of the hosts a gap of 660 ms or more, for five seconds and in every cell. One cell's run showed nothing of it. It is not traced. With one lane left, the other's slow bridges or far route are the first suspects. [It was neither](../decisions/what-the-paused-broker-hid.md).
3. **The worst listener's 99%** allows five missed frames to one who has just rejoined. A rejoin fills slow servers again, since weights are ignored in a rush.
4. **The kernel's sending** is two thirds of a voice server, and these drills cannot use AF_XDP.
