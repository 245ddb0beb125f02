# What the fixes of 0.5.0 cost

20d58d71 and 5b05398a took turns, three times each, on a rented machine with 32 virtual cores of an AMD EPYC. The four benchmarks ran side by side, on 10, 10, 6 and 6 cores.
The host was busy: the cores waited for it for 123, 72 and 34 s in the old build's runs, and 108, 133 and 2 s in the new one's. So only a large cost would show, and none does.

| `./stagecast bench` | Figure | 20d58d71 | 5b05398a |
|---|---|---|---|
| `directory` | 200,000 rejoin, s | 7.30, 5.26, 4.02 | 4.45, 6.84, 3.30 |
| | The same by receipt, s | 2.41, 3.47, 2.14 | 2.43, 2.00, 2.51 |
| `handoffs --seconds 10` | Median, ms | 456, 484, 439 | 486, 464, 461 |
| | p99, ms | 641, 866, 481 | 819, 650, 581 |
| `fanout --seconds 8` | CPU for a delivery, µs | 6.8, 6.3, 8.6 | 6.3, 6.5, 9.0 |
| | Frames in a datagram | 2.24, 2.00, 1.03 | 1.67, 2.25, 1.00 |
| `joins --rates 1000,1700 --seconds 4` | CPU for a join in the last step, µs | 1,314, 1,200, 853 | 1,082, 1,203, 607 |

In the quietest pair a hand-off took 22 ms longer, and 100 ms longer at p99. The log now syncs twice for each batch, which may be why. The fixes were not timed one by one, and `fanout --crowd` was not run.

## With the fixes to fencing, caps and the edge

The same method, with 195e2fab. The cores waited for the host for 31, 5 and 0 s in the old build's runs, and 42, 1 and 2 s in the new one's.

| `./stagecast bench` | Figure | 20d58d71 | 195e2fab |
|---|---|---|---|
| `directory` | 200,000 rejoin, s | 4.52, 3.39, 3.29 | 4.67, 3.72, 3.27 |
| | The same by receipt, s | 1.54, 2.05, 1.97 | 2.05, 1.56, 1.30 |
| `handoffs --seconds 10` | Median, ms | 446, 445, 438 | 451, 447, 449 |
| | p99, ms | 495, 517, 464 | 529, 497, 512 |
| | Brokers' cores | 1.52, 1.53, 1.57 | 1.60, 1.63, 1.62 |
| `fanout --seconds 8` | CPU for a delivery, µs | 8.5, 8.7, 7.6 | 6.3, 8.0, 9.0 |
| | Frames in a datagram | 1.09, 1.00, 1.17 | 1.99, 1.24, 1.02 |
| `joins --rates 1000,1700 --seconds 4` | CPU for a join in the last step, µs | 894, 1,004, 471 | 1,150, 912, 889 |

A hand-off takes about 6 ms longer, and brokers use about 5% more CPU. Joins were dearer in two pairs of three, but these runs are so short that the old build's own differ by a factor of two.

## With the fixes to the records' memory, shares and routes

The same method, with 0d219bea. The first three benchmarks ran side by side on 16, 10 and 6 cores, and then the last two on 10 and 16.
The cores waited for the host for 15, 37 and 9 s in the old build's runs, and 34, 17 and 27 s in the new one's. Runs in brackets did not hold.

| `./stagecast bench` | Figure | 20d58d71 | 0d219bea |
|---|---|---|---|
| `fanout --crowd --listeners 20000 --standbys --transport xdp --frames-per-datagram 3 --seconds 8` | CPU for a delivery, µs | (0.87), (0.87), (0.83) | (0.81), (0.82), 0.74 |
| | Frames in a datagram | 3.99, 3.80, 3.22 | 3.24, 3.14, 3.00 |
| `handoffs --seconds 10` | Median, ms | 464, 454, 445 | 501, 458, 450 |
| | p99, ms | 571, 616, 561 | 882, 581, 596 |
| | Brokers' cores | 1.52, 1.50, 1.51 | 1.55, 1.58, 1.57 |
| `directory` | 200,000 rejoin while the leader is killed, s | 5.20, 5.82, 4.72 | 6.52, 5.60, 5.92 |
| | They rejoin by receipt, s | 3.84, 2.68, 3.38 | 3.15, 3.62, 3.52 |
| `fanout --listeners 2500 --frames-per-datagram 1 --seconds 8` | CPU for a delivery, µs | 6.0, (6.6), 5.7 | 6.5, 6.0, 5.5 |
| | The bridges' CPU for a frame, µs | 1,150, 1,300, 1,125 | 2,125, 1,700, 1,600 |
| `joins --server-cpus 16,17 --rates 3000,3000,3000 --seconds 2` | CPU for a join in the last step, µs | 429, 405, 440 | 429, 412, 324 |

Deliveries and joins cost what they did. Hand-offs take about 5 ms longer, with one worse run, and brokers use 4% more CPU. A rejoin with a killed leader was slower in two pairs of three.
The bridges used 30 to 85% more in the plain fan-out, which is under 0.05 of a core, and no more in the run with a crowd. The cause was not looked for.

## With all the fixes but one

The same method and commands as in the last section, with 213388ca. Only a rule for an RTP encoder's restart changed afterwards.
The cores waited for the host for 7, 2 and 1 s in the old build's runs, and 2, 1 and 1 s in the new one's. Runs in brackets did not hold.

| `./stagecast bench` | Figure | 20d58d71 | 213388ca |
|---|---|---|---|
| `fanout --crowd` | CPU for a delivery, µs | (0.84), (0.79), 0.80 | (0.84), (0.83), (0.79) |
| | Frames in a datagram | 3.67, 3.09, 3.00 | 3.64, 3.24, 3.30 |
| `handoffs` | Median, ms | 448, 446, 449 | 450, 454, 446 |
| | p99, ms | 484, 505, 497 | 506, 511, 504 |
| `directory` | 200,000 rejoin while the leader is killed, s | 5.16, 5.18, 4.54 | 5.25, 5.58, 4.27 |
| | They rejoin by receipt, s | 3.18, 2.74, 3.14 | 3.75, 3.57, 2.56 |
| `fanout` | CPU for a delivery, µs | 5.47, 5.71, 5.55 | 5.49, 6.28, 5.72 |
| `joins` | CPU for a join in the last step, µs | 353, 393, 383 | 434, 435, 358 |

At the median, a plain delivery costs 3% more, a join 13% more, and a hand-off 9 ms more at p99. Rejoins and joins were worse in two pairs of three, and better in the third.
The run with a crowd held once on the old build and never on the new one. In the last section it was the other way round.
