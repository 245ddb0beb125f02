# Side by side, with shards

Each series ran on a fresh virtual machine with 32 AMD EPYC cores that ran nothing else, on a shared host. *Stolen* is how long its cores waited for the host's during a turn, added over all cores.
Every run is here, in order. Figures in brackets are of runs that printed `held=false`.

## Large servers, at 0c9d7f5d

Each command begins with `./stagecast bench fanout --crowd --transport xdp --frames-per-datagram 3 --warm-up 12 --seconds 5`, and ran alone. 0.3.0 was not run. All twelve runs held, with no wrong frame.

| `--listeners 50000 --servers 4 --server-cpus 0-15 --fault` | Worst gap of the victim's 2,100 real listeners, ms | Of the others, ms | Frames lost | Stolen, s |
|---|---|---|---|---|
| `pause` | 202, 232, 155 | 192, 176, 138 | 131, 169, 0 | 10.1, 1.4, 1.2 |
| `cut` | 327, 210, 198 | 204, 180, 171 | 2,599, 657, 0 | The same turns |
| `kill` | 220, 217, 189 | 205, 195, 159 | 906, 977, 0 | 1.1, 0.4, 0.5 |

After the first two kills the survivors counted 199,999 of the 200,000 listeners. Every real listener had moved.

`--listeners 80000 --standbys --server-cpus 0-3` followed each kill. It delivered every frame on 3.04, 2.79 and 2.92 cores, with a p99 of 45.3, 45.6 and 44.8 ms, and 97.9, 98.0 and 98.0 bytes a frame.

## One core, joins and the directory, at e0bd6e1c

The old build is 0.3.0 (e3abb865) with the new benchmark added. The builds took turns, old first. Stolen time was **874, 44** and 1 s in the old build's turns, and **65**, 2 and 1 s in the new one's, so only the third round is a fair pair.
Up to five benchmarks ran side by side on separate cores, with `STAGECAST_CACHE=none`, 8 to 22 s of warm-up and 4 or 5 s of measurement. No frame was wrong.

| `bench fanout`, µs a frame | Frames in a datagram | New | Old |
|---|---|---|---|
| 20,000, `--crowd --standbys`, AF_XDP | 3 | (0.947 at 4.00 frames), 0.774, 0.759 | (0.864 at 5.36), (0.826 at 4.02), 0.800 |
| Its p99, ms | | (64.5), 43.5, 42.8 | (107.5), (71.7), 43.0 |
| Its bytes a frame | | (93.7), 98.0, 98.0 | (94.6), (97.5), 101.9 |
| 7,000, `--standbys`, AF_XDP | 3 | 1.914, 1.840, 1.686 | (1.960 at 3.45), 1.571, 1.794 |
| Its bytes a frame | | 97.9, 98.0, 98.1 | (100.1), 102.0, 101.9 |
| 2,000, `--standbys`, UDP | 1 | 7.740, 7.000, 6.560 | (4.440 at 2.11), 7.280, 6.540 |
| 5,000, `--standbys`, UDP | 3 | (3.024, p99 113 ms), 2.328, 2.464 | 2.968, 3.016, 2.632 |
| 1,500, `--peer mumble`, in the same turns | 1 | 8.720, 9.253, 7.813 | 9.787, 7.227, 8.960 |
| 3,500, `--send-only --shared-sockets`, AF_XDP | 1 | (3.514 at 1.35), 3.643, 4.143 | 4.543, 4.357, 4.714 |
| 8,000, `--send-only --shared-sockets`, AF_XDP | 3 | 1.531, 1.363, 1.456 | 1.700, 1.800, 1.650 |
| 1,500, `--peer mumble --send-only`, in the same turns | 1 | 10.733, 7.967, 8.200 | 11.733, 9.833, 8.467 |

The last three rows are costs of **delivered** frames over a veth pair. The filter on the output dropped the send-only figure by mistake, so that was measured again below, without the old build.
On a quiet host the old build also holds 20,000, at 5% more CPU.

`bench joins --seconds 2 --rates 3000,3000,3000,3000,6000` had two cores for the server and eight for its clients. `bench directory` ran beside it on twelve.

| | New | Old |
|---|---|---|
| A token join in the fourth step, µs | 379, 472, 401 | 546, 292, 307 |
| In the last step, µs | 380, 335, 309 | 676, 253, 295 |
| Token joins a second, of 6,000 offered | 4,641, 5,258, 5,560 | 1,812, 6,085, 5,599 |
| Seated listeners' worst gap in that step, ms | 45, 26, 27 | 150, 43, 60 |
| A resumption in the fourth step, µs | 170, 184, 160 | |
| In the last step, µs | 142, 140, 134 | |
| Directory, cold, s | 4.89, 3.55, 3.22 | 8.49, 2.75, 3.21 |
| Rejoin, s | 3.20, 2.88, 2.36; settled within 3.7, 3.9, 3.4 | 14.51, 4.27, 4.47 |
| With the leader killed, s | 3.86, 3.29, 3.13; settled within 4.9, 4.3, 4.1 | 10.00, 3.90, 4.01 |
| By receipt, s | 1.94, 2.12, 1.79; settled within 2.9, 3.1, 2.8 | |

## Hand-offs, at bcdee477

`bench handoffs --rooms 50000 --rate N --seconds 15` ran alone. Every run kept one leader, and had no failed call and no wrong frame.

| Offered a second | Held | Completed a second | Refused | p99, ms | The final's slowest, ms | Stolen, s |
|---|---|---|---|---|---|---|
| 5,000 | no | 4,955 | 676 | 644 | 551 | 4.4 |
| 7,500 | no | 4,055 | 51,669 | 1,037 | 752 | 1.0 |
| 5,000 | no | 4,983 | 257 | 622 | 515 | 0.8 |
| 15,000 | no | 3,524 | 172,133 | 1,237 | 753 | 0.3 |
| 5,000 | yes | 5,000 | 0 | 564 | 494 | 0.5 |
| 22,000 | no | 3,443 | 278,350 | 1,010 | 701 | 0.3 |

The overloaded runs had 7,200 talking holders and the others 5,000. Their brokers fell behind too, so the drop may not be the registry's alone.

## WHEP, brokers and sending alone, at cb23c656

The WHEP run had ten cores. Beside it, the broker's benchmark and then the three send-only runs had the other 22. Stolen time was 0.8, 0.5 and 11.3 s. Every run held, with no wrong frame. 0.3.0 was not run.

| Benchmark | Figure | Runs |
|---|---|---|
| `fanout --crowd --client whep --servers 2 --listeners 10000 --warm-up 40`, AF_XDP, three frames, a heap of 1 GiB | Cores | 0.63, 0.62, 0.61 |
| | p99, ms | 62.0, 86.0, 66.6 |
| `rooms --rooms 14000 --bridges 3`, four cores for the broker, a heap of 1 GiB | Cores | 2.58, 2.47, 3.05 |
| | p99, ms | 29.2, 30.5, 38.7 |
| `fanout --peer mumble --send-only --listeners 1500` | µs a datagram | 6.753, 6.845, 6.800 |
| `fanout --send-only --shared-sockets --listeners 3500`, AF_XDP, one frame | µs a datagram | 1.675, 1.866, 1.924 |
| | Mumble's cost of a frame over ours | 4.03, 3.67, 3.53 |
| The same with 8,000 listeners and three frames | µs a datagram | 2.065, 1.939, 2.251 |
| | Mumble's cost of a frame over ours | 9.8, 10.6, 9.1 |

These ran alone, between those rounds:

| Run | Result | Stolen, s |
|---|---|---|
| `finals-night`, once | Void: the clients fell 386 ms behind. It delivered 99.67% (limit 99.9), and 93.1% to the worst listener. The worst gap was 1,020 ms, a hand-off's silence 800 ms, and p99 191 ms | 6.4 |
| `bench catalog`, once | A million rooms opened in 126 s. At 1,998 hand-offs a second, p99 was 48 ms, and a voice server's thread was 2.85% busy against 2.19% when idle. A voice server, a bridge and a directory restarted in 8.8, 11.3 and 9.5 s, with 101, 150 and 158 MiB of live heap. A time limit of 240 s then stopped it, before the other two restarts and the count of rooms | 1.7 |
| `control-restarts`, three times | Failed, failed, passed. Control was back in 6.66, 4.90 and 5.50 s. In the failed runs, 83 and 12 hand-offs took 5 s or more | 48, with the next row |
| `four-websocket`, once | Failed, with a gap of 679 ms from second 60.07. The cause was not looked for | |

`mixed` was not run, for lack of time. The only run of many rooms beside a final on many machines is still [one of 0.2.0](failed/final-with-rooms.json.gz), with 600,000 listeners and 10,000 rooms.
It was void, delivered 93% and had gaps of 18 s, because the small rooms overloaded the brokers' machines of 4 cores.
