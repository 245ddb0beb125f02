# Cells and finals on real machines, for 0.6.0

## Questions

1. Does a full cell still thin listeners whose links are not full? [The last run](first-runs-of-the-meeting.md) did, and the simulation had not shown it, so only real machines can say that the fix holds. One cell is the smallest run with the final's load on each host.
2. Does a cell with a fifth of its listeners in browsers pass a server's death and a rejoin? 40,000 real handshakes need more cores than one machine has.
3. Do `final.toml` and `push.toml` pass at full size, and where does their time go? We first meant to wait until one cell passes. It did not, but one cell has no far regions, no lost cell and no push, and what those show may change the nodes' protocol, which is about to be frozen. So each runs once.

Each build is first rehearsed on nine machines of 2 cores.
One such rehearsal found that brokers no longer started on a machine without libopus, which is fixed. The second question has [its own entry](one-cell-with-browsers.md). All the runs took 560 core-hours.

## The answer

**No run passed, and at full size this build is no better than 0.5.0.** Its voice servers take less CPU, and its standbys send half as much. But it thins seven times as many frames and moves 2.6 times as many listeners, and on the hosts that never stalled it delivered less.
No listener on the SDK played a frame out of order, twice, late or after its fence, in 13.6 billion.

## One cell, three times

Each column is one run of `final-one-cell.toml`, and all three were void. Several changes came between them, so none shows one change's own gain. Two figures are half of the listeners' hosts, and 90%.

| | [365cffeb](failed/final-one-cell-0.6.0-2.json.gz) | [6e0d9960](failed/final-one-cell-0.6.0-3.json.gz) | [c36ba44d](failed/final-one-cell-0.6.0-4.json.gz) |
|---|---|---|---|
| New in it | [A queue may drain](../decisions/a-queue-may-drain-by-itself.md) | [The SDK asks its standby](../decisions/the-last-gaps-on-slow-machines.md), and [a steadier rig](../decisions/a-steadier-rig.md). Half of the hosts had their shards pinned | Fewer reports to slow servers, which are also offered in a rush. 26 listeners' hosts for 19 |
| Stolen from the voice hosts, with no fault | 19% | 21% | 20% |
| Worst gap with no fault, ms | 386, 396 | 221, 241 | 192, 246 |
| The same as a voice server dies | 260, 300 | 426, 705 | 173, 208 |
| The same as a machine vanishes | 290, 361 | 236, 272 | 175, 202 |
| The same after the rejoin | 1,204, 1,441 | 1,338, 1,405 | 746, 1,098 |
| The cell rejoins, s | 4.5, 5.0 | 6.6, 7.2 | 3.4, 3.8 |
| Worst gap of all, s | 3.4 | 4.6 | 10.8 |
| Worst listener's frames, without the hosts that stalled | 80% | 88% | 90% |
| Frames thinned as `network_full` | 0.7 million | 1.7 million | 9.9 million |

So the first question has no clean answer. A host that is late once no longer costs its listeners frames. One that stays behind does, and so does a server in the rejoin.

## The final at full size

[One run](failed/final-0.6.0.json.gz) on 4e31b497, on 247 machines of 8 cores. It was **void**: 42 of the 112 listeners' hosts fell over 200 ms behind. The voice hosts lost 18% of their time, as [those of 0.5.0](where-the-time-goes-in-0.5.0.md) did, where the limits are counted.

| Phase | Half of the hosts | 90% | The last | The limit |
|---|---|---|---|---|
| Worst gap on a clean link, with no fault | 354 ms | 444 ms | 54 s | 60 ms |
| The same as a voice server dies | 312 ms | 519 ms | 20 s | About 120 ms |
| The same as a machine vanishes | 691 ms | 1,032 ms | 24 s | About 120 ms |
| A cell of 200,000 rejoins | 3.4 s | 3.5 s | 4.7 s | 0.25 s; 0.5 for phones |
| A cell is lost | 6.0 s | 7.5 s | 14.2 s | About 1 s |

These are of all hosts. The table of 0.5.0 has only its 67 steadiest, where a lost cell took 3.1 to 3.9 s. In both runs nearly all had seats within 3 s.
From capture to play in the speaker's region, a frame typically took 63 ms, and the slowest 1% took 182. The limits are 40 and 70. In the rejoin a first frame typically took 1.4 s, and the slowest 1% took 3.0.

| Of the voice hosts' 960 cores, with no fault | This build | 0.5.0 |
|---|---|---|
| Sending | 138 | 167 |
| Computing | 80: shards 49, hubs 24, compilers 2 | 108: shards 45, hubs 36, compilers 22 |
| The rig, and the network's tunnel | 174 | 172 |
| Stolen | 169 | 176 |
| Idle | 399 | 337 |
| On disk | 0 | 0 |

The voice servers took 218 cores, against a limit of 113. Their threads waited for a core as long as they ran.

| The two reports side by side, one run each | This build | 0.5.0 |
|---|---|---|
| Frames delivered | 98.3% | 98.1% |
| The same without the hosts that stalled | 99.74% | 99.93% |
| Their worst listener; their worst gap | 83%; 10.2 s | 91%; 3.7 s |
| Latency at p99, in the worst cell | 250 ms | 251 ms |
| Frames thinned as `network_full` | 105 million | 15 million |
| Frames sent by standbys | 5.2% | 11% |
| Listeners who were moved | 684,000 | 264,000 |
| Joins with no answer for 10 s | 265, not traced | 2 |
| Hosts of any kind that stalled | 74 | 55 |

**Why the last were last: a slower machine.** In nearly every phase it was one listeners' host, which had 6 of its 8 cores stolen for most of the show. Voice hosts that lost a quarter of their cores had 29% of the time, and 68% of the gaps over 250 ms.

## The push at full size

[One run](failed/push-0.6.0.json.gz) followed on the same machines, with 3,000 look-ups a second, and was **void** too. The voice hosts lost 24% of their time in the rush. A simulated client waited up to 7.5 s for its own host's turn to exchange keys.

| Longest wait for a first frame | Half of the hosts | 90% | The last | Typical; slowest 1% | Required |
|---|---|---|---|---|---|
| 1.2 million arrive in 5 s | 4.0 s | 7.5 s | 29 s | 0.46 s; 7.6 s | All hear 8 s after the first came |
| A cell rejoins | 8.2 s | 10.2 s | 29 s | 2.2 s; 10.5 s | 2 s |
| A region is lost | 16.1 s | 16.3 s | Over 17 s | | 5 s |

Seats filled as they did on 0.5.0: 1.06 million after 6 s, against 1.04. The count then swung between 1.12 and 1.19 million, as the listeners of starved hosts lost their seats and came back. It delivered 93.6% of the frames, against 95.3%, and 491 joins had no answer for 10 s, against 2,823.
The warm-up works: over the 30 s from the first arrival, the voice servers' compilers took 8 cores. The six directories took 11. So neither is what a crowd waits for now. The voice threads waited for a core 1.6 times as long as they ran.

## What stands in the way

1. **The rig cannot give a verdict on such machines.** A throttled host keeps about 2.3 of its 8 cores, and 10,700 listeners need about 3. With 7,700 on each, one host of 26 still collapsed. The watchdog sees single stalls of 100 ms and not a steady shortage, so it excused 0.1% of the final.
   A profile of the clients in the simulation is flat: decryption takes a fifth, and no other part a tenth. The speed test predicts little, and a host's stolen time in the first 20 s predicts the later with a correlation of only 0.5. Next: let the watchdog count a host that has lost over half of its cores as stalled, within the same 5%.
2. **A listener that is behind makes more work.** It asks for cover, which puts it further behind, and its server then thins it. That is how a lag of 0.7 s became gaps of 4 s. The SDK should ask for no help while its own timers are late.
3. **Thinning and moves.** We do not know how many of the 105 million thinned frames were those hosts'. A host's longest trunk delay was 169 ms in its median second, which may look like a queue by itself. Until that is known, thinning by listener and moving listeners off slow servers are not shown to help at this size.
4. **A rejoin overloads some voice servers,** and those who are seated there again have gaps of about a second.
5. **The kernel's sending** is two thirds of a voice server, and these drills cannot use AF_XDP.
