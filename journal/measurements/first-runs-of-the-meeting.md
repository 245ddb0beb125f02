# The first runs of `drill meet`

## Questions

1. Does `drill meet` start, play and judge shows on separate machines, with their own clocks and a real network? It has only run on loopback. Nine machines of 2 cores answer that.
2. Do the changes for slow links, slow threads and slow machines help on machines whose time is really stolen? The replay on one machine stops threads as we think a hypervisor does, and cannot check that model. One full cell is the smallest run with the final's load on each host.

## Nine machines

`hosts-rehearsal.toml` ran twice from one command, on c670406e. [The first show](hosts-rehearsal-passed.json.gz) passed. [The second](failed/hosts-rehearsal.json.gz) failed, because one phone that rejoined 5.5 s before the end never heard.
Its own link lost everything for 2.35 s of that, and we could not account for the rest. Both shows lost 30 s to start caches, which every machine now makes while they meet.

## A cell that never started

The first try of `final-one-cell.toml` cost 48 core-hours and played nothing. We had added the warm-up after the rehearsal, and did not rehearse again.
Each host waited for its nodes' warm-up, which takes 45 s on our own machine. Here the voice servers ended theirs over a spread of two and a half minutes, and one host had not after 200 s, twice.
We did not find why. The warm-up stops whenever a role's thread is 15% busy, and then starts its private cluster anew, so a slow machine may stop it often. A drill now waits a minute at most.

## One full cell

`final-one-cell.toml` ran once on 5a809436: 200,000 listeners and 40 voice servers on 44 machines of 8 cores. [The run](failed/final-one-cell-0.6.0.json.gz) is **void**, because one listeners' host fell 254 ms behind while up to 4.9 of its cores were stolen.
It also broke two limits. There was no violation of order, age, fencing or records in 1.1 billion frames.

These machines were far steadier than those of [the full-size run](where-the-time-goes-in-0.5.0.md): 1 to 4% of the voice hosts' time was stolen, against 18%. So the last column is no measure of what the changes gained.

| Phase | Half of the hosts | 90% | The last | The limit | 0.5.0 at full size, the last |
|---|---|---|---|---|---|
| The cell rejoins | 2.1 s | 2.6 s | 2.7 s | 0.25 s; 0.5 for phones | 4.3 s |
| Worst gap on a clean link, with no fault | 93 ms | 225 ms | 371 ms | 60 ms | 528 ms |
| The same as a voice server dies | 136 ms | 168 ms | 222 ms | About 120 ms | |
| The same as a machine vanishes | 154 ms | 160 ms | 229 ms | About 120 ms | |
| The same while the room fills | 246 ms | 287 ms | 654 ms | 60 ms | |

From capture to play, a frame typically took 47 ms, and the slowest 1% took 103. The limits are 40 and 70. In the rejoin a first frame typically took 902 ms, and the slowest 1% took 1,711.

| Of the voice hosts' 160 cores, with no fault | Cores |
|---|---|
| Sending | 20.7 |
| Computing | 9.8: shards 5.9, hubs 2.8, compilers 0.3 |
| The rig, and the network's tunnel | 26.2 |
| Stolen | 3.9 |
| Idle | 99.4 |
| On disk | 0 |

Six such cells would use 183 cores, against a limit of 113. Voice threads waited for a core for 11.6 cores' worth. Standbys sent 0.9% of the run's frames, and compilers took 0.7 of the 40.7 cores in the rejoin.

**Why the last were last.** The two worst gaps were on the one slow listeners' host, whose stall the watchdog saw for only 187 ms. Without the two hosts that stalled, the worst gap was 374 ms.
Slow voice hosts still show: they had 3% of the time, and 51 of the 69 gaps over 250 ms.

### What got worse

**The worst listener got 88% of its frames, where 99% is required.** Without the hosts that stalled it got 96%. Earlier builds gave 97.9 and 98.4% in this scenario, on other machines.
The death of one voice server cost 185,779 frames and a lost machine 52,072, where an earlier build lost 17,913 in all its faults. The servers counted 739,114 frames as `network_full`, although no link was limited.

So [thinning by listener](../decisions/a-slow-link-gets-less.md) fires here. Our guess is that a listeners' host or a trunk that runs late looks like a queue to each of its listeners. We have not shown that.
It stands between this build and a passing final, and comes before a run at full size.
