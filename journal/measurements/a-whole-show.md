# A whole show, and how many stages a broker can mix

All runs were from the release archive, on a virtual machine with 32 cores of an AMD EPYC. Each was made once.

## `tools/rehearsal/run`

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
That and the 28 frames fail the script's limits, and are known issues.

## `stagecast bench stages --stages N --server-cpus 0-3`

| Stages | Delivered | Added at p99, ms | A plain room's p99, ms | Failover, ms | Stages a core |
|---|---|---|---|---|---|
| 16 | 40.8% | 328 | 14 | 445 | 4.1 |
| 4 | 100% | 39 | 5 | 259 | 3.6 |

The limit of 16 for a slot came from the cost of mixing alone, which suggested 15 stages a core. It is now 4. Nothing between was tried.
