# A whole show, and how many stages a broker can mix

All runs were on a virtual machine with 32 cores of an AMD EPYC. All but the small form were from the release archive.

## `tools/rehearsal/run`, on idle cores

At 4e82f001 it passed three runs of three, with 400 listeners and 20 joined servers. The worst gaps were 171, 182 and 184 ms, and no frame was lost.
Each recording was whole, and 16 to 33 ms longer than the time from its start to its stop.

At 1cec6a3f it ran once, on 21 cores beside other work, and passed. The worst gap was 165 ms, no frame was lost, and the recording had all 2,920 packets that were heard.

## Its small form, `./stagecast test rehearsal`

It has one cell, 100 listeners and three joined servers. These runs had four cores, while other work kept the machine's load between 90 and 280. None failed or was void, and each took about 110 s.

| Runs | Worst gap, ms | Longest absence of a voice, ms | The file's excess length, ms | Listeners on joined servers |
|---|---|---|---|---|
| 17, before [the fix of a stage's length](../bugs/storage/recordings-that-lost-frames.md#a-stages-file-grew-with-each-change-of-cast) | 181 to 255 | 270 to 350 | -23 to 71 | 39 to 50 |
| 7, after it | 180 to 297 | 270 to 300 | 1 to 16 | 38 to 50 |

With the waiting mixer frozen for 600 ms across the kill, it failed as it should, with a gap of 733 ms.

Three checks could have failed with nothing wrong. They were found by reading, and not by a failure:

| Check | Why | Now |
|---|---|---|
| The joined servers have listeners | A room of 40 keeps to the first two servers of its own order, which are both the cell's own one time in five | The cell's own have 40 seats each for 100 listeners, so the room needs more than three |
| No voice is absent for 500 ms | A recording that starts after its room may lack its first second | That second is left out |
| The length is right to 100 ms | A room goes on until its end is committed, which waits for disks | It runs until the stop or the last frame that was heard, whichever is later |

Judging only what a busy machine cannot break was written and dropped, since it asserted neither the gap nor the whole recording.
The machine was also paused twice, for 16 s or more, which only its wall clock showed. So stalls are now measured by that clock.

## The first runs, on a starved machine

With 1,000 listeners the run had reached its last step when it was cut off at 140 s, and gave no figures. With 400 it took 182 s.
The virtual cores got 1,126 s of CPU and waited 1,530 s for the host's, so the machine was far from idle.

| Step | Took, s | Worst gap, ms | Frames lost by all listeners |
|---|---|---|---|
| 200 listeners come | 5.4 | 155 | 0 |
| 20 servers join | 23.7 | 472 | 812 |
| 200 more come | 3.2 | 113 | 0 |
| The live mixer is killed | | 222 | 0 |
| A recorder is killed | | 137 | 0 |
| The 20 leave, with 176 listeners | 3.0 | 479 | 28 |

The recording was whole, and lacked no voice for over 460 ms. ffmpeg decoded 89,938 ms where it had run for 89,769.
That and the 28 frames failed the script's limits.

## `stagecast bench stages --stages N --server-cpus 0-3`, once each

| Stages | Delivered | Added at p99, ms | A plain room's p99, ms | Failover, ms | Stages a core |
|---|---|---|---|---|---|
| 16 | 40.8% | 328 | 14 | 445 | 4.1 |
| 4 | 100% | 39 | 5 | 259 | 3.6 |

The limit of 16 for a slot came from the cost of mixing alone, which suggested 15 stages a core. It is now 4. Nothing between was tried.
