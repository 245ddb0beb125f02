# Side by side, after cheaper joins and hand-offs

Each series ran on a fresh virtual machine with 32 AMD EPYC cores, on a shared host, one benchmark at a time. Every run is here, in order.
*Stolen* is how long its cores waited for the host's during a whole turn, added over all cores.

## Hand-offs and finals night, at c50624b0

**The host was busy.** Stolen time was 1,905, 879 and 804 s in turns of 301, 273 and 269 s. Each turn ran the three benchmarks below, and their shares of that time are not known. 0.3.0 was not run.

Every run of `bench handoffs --rooms 50000 --seconds 11` kept one leader, and had `wrong=0` and no failed call.

| | `--rate 5000` | `--rate 22000 --talking 6000` |
|---|---|---|
| Held | no, yes, yes | no, no, no |
| Completed a second | 2,771, 5,000, 5,000 | 3,807, 4,439, 4,708 |
| Refused | 24,514, 0, 0 | 188,760, 175,283, 190,216 |
| Never sent | 0, 0, 0 | 11,361, 17,894, 0 |
| p99, ms | 1,213, 753, 544 | 2,595, 2,245, 1,161 |
| The final's slowest grant, ms | 878, 570, 499 | 909, 770, 632 |
| Its slowest join, ms | 9,039, 296, 229 | 1,398, 651, 590 |
| Its frames lost | 935, 0, 0 | 0, 0, 0 |

22,000 is three times the [peak of 7,392](finals-night.md#hand-offs) that a4177e87 had on a quiet host. The runs completed 52, 60 and 64% of that. The peak was not measured on this host.

| `finals-night.toml` | Delivered | To the worst listener | Worst gap, ms | At a hand-off, ms | p99, ms |
|---|---|---|---|---|---|
| Void: the clients fell 523 ms behind | 86.3% | 36.3% | 5,370 | 4,497 | 348 |
| **Failed** | 96.3% | 70.1% | 3,620 | 2,780 | 336 |
| Void: 383 ms behind | 94.5% | 66.1% | 3,065 | 2,728 | 333 |

In the first, six hand-offs took 5 s or more outside faults. The worst gaps began at 33.6, 34.1 and 33.1 s, where [an earlier run](finals-night.md) also broke its limits as the last listeners joined.
So that is probably the scenario's tightest moment. The cause was not looked for.

## Joins and the directory, at dd533929

The old build is 0.3.0 (e3abb865). The builds took turns, old first. Stolen time was 0.4, 1.2 and 1.2 s in the old build's turns, and 4.1, 1.3 and 0.8 s in the new one's.
The command is `bench joins --server-cpus 0,1 --seconds 2`, with `--rates 3000,6000,6000` or `--resume --rates 6000,6000,6000`.

| | New, by token | Old, by token | New, by resumption |
|---|---|---|---|
| µs a join, first step | 505, 553, 465 | 652, 530, 577 | 264, 282, 261 |
| Second step | 353, 288, 323 | 557, 428, 287 | 157, 143, 155 |
| Last step | 383, 276, 285 | 295, 462, 283 | 124, 132, 126 |
| Joins a second in it | 4,691, 6,336, 5,984 | 5,868, 3,959, 5,860 | 6,076, 6,044, 6,049 |
| First audio at p99 in it, ms | 2,523, 285, 1,090 | 4,817, 4,817, 2,785 | 73, 74, 72 |
| Seated listeners' worst gap in it, ms | 124, 121, 122 | 127, 124, 120 | 46, 45, 44 |

The new `bench directory` signs its receipts with BoringSSL and the old one in Java, which by itself once gained about 10%.

| `bench directory`, s | New | Settled within | Old |
|---|---|---|---|
| Cold | 2.08, 2.02, 2.07 | 2.6, 2.5, 2.6 | 2.19, 2.39, 2.52 |
| Rejoin | 1.78, 1.82, 1.80 | 2.8, 2.3, 2.3 | 3.20, 3.46, 3.34 |
| With the leader killed | 2.92, 2.74, 2.50 | 3.9, 3.7, 3.5 | 3.01, 3.33, 3.59 |
| Its longest stall | 0.42, 0.41, 0.40 | | 0.21, 0.22, 0.22 |
| By receipt | 1.31, 1.38, 1.09 | 1.8, 2.4, 2.1 | |

## One core and WebSockets, at dd533929

There was time for one run of each, with 3.3 s stolen in all. `control-restarts.toml` was not run.

- `bench fanout --crowd --standbys --listeners 20000 --transport xdp --frames-per-datagram 3 --warm-up 8 --seconds 5` held, at 0.766 µs and 97.8 bytes a frame, with a p99 of 43.5 ms.
- `four-websocket.toml` with `--voice-cpus 28-31` passed, with a worst gap of 174 ms.
