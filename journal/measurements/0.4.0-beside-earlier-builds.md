# 0.4.0 beside earlier builds

[Performance](../../docs/performance.md) has each method. The builds took turns, and runs in brackets did not count.

## Fan-out

| Path | Frames in a datagram | 0.4.0, µs | 0.3.0, µs | Mumble 1.3.4, µs |
|---|---|---|---|---|
| UDP | 1 | 7.7, 7.0, 6.6 | (4.4), 7.3, 6.5 | 7.2 to 9.8 |
| UDP | 3 | (3.0), 2.3, 2.5 | 3.0, 3.0, 2.6 | |
| [AF_XDP](../../docs/configuration.md#af_xdp) | 3 | 1.9, 1.8, 1.7 | (2.0), 1.6, 1.8 | |

At three frames in a datagram, a frame takes 98 bytes to send, where 0.3.0 took 102.
With `--crowd` and 20,000 listeners on one core, one run of 0.3.0 in three counted. It used (0.86), (0.83) and 0.80 cores, with a p99 of (108), (72) and 43 ms. The one run of dd533929 counted, with 0.77 cores and 44 ms.

## Against the baseline

The baseline is commit 9abe46d, which already had bundling and AF_XDP. It took turns with 4e82f001 on a quiet host, and every run counted.

| `bench fanout --seconds 8` with | Baseline, µs | 0.4.0, µs |
|---|---|---|
| `--listeners 2500 --frames-per-datagram 1` | 5.4, 5.5, 5.5 | 6.8, 6.2, 6.2 |
| `--listeners 5000 --standbys --frames-per-datagram 3` | 2.2, 2.2, 2.2 | 2.4, 2.5, 2.5 |
| `--listeners 2500 --standbys --transport xdp --frames-per-datagram 1` | 4.8, 4.9, 4.9 | 5.7, 5.0, 5.4 |
| `--listeners 12000 --shared-sockets --transport xdp --frames-per-datagram 3` | 0.95, 1.04, 1.06 | 1.23, 1.14, 1.14 |

**On one core there is no gain: a delivered frame costs 10 to 15% more than at the baseline,** and about the same as in 0.3.0. What 0.4.0 adds is that one server can use many cores.

## Faults near capacity

| Builds, in turns | Worst gap, ms (limit 500, goal 160) | Frames lost in the faults |
|---|---|---|
| 0.4.0, 4e82f001 | 149, 163, 152 | 0, 0, 0 |
| 0.3.0 | 234, 329 (void), 159 | 198, 0, 0 |

## Joins

The builds were dd533929 and e3abb865, on a quiet host.

| | 0.4.0 | 0.3.0 | Target |
|---|---|---|---|
| CPU time for a join by token, µs | 383, 276, 285 | 295, 462, 283 | Half of 0.3.0's |
| For a resumption, µs | 124, 132, 126 | | A fifth of 0.3.0's join |
| A directory's time for all rejoins, s | 1.8, 1.8, 1.8 | 3.2, 3.5, 3.3 | A third of 0.3.0's |

A warm server's join by token costs about what it did in 0.3.0. The directory's benchmark signs receipts faster than it did, which may save a tenth of its time.
A full cell of 0.3.0, on 44 other hosts, rejoined by token in 12.0 s, in 6.3 s with its directory's leader killed, and in 7.0 s with half of its servers replaced.

## Other benchmarks

The builds were 4e82f001 and e3abb865, on a quiet host.

| `./stagecast bench` | Figure | 0.4.0 | 0.3.0 |
|---|---|---|---|
| `fanout --memory --listeners 4000 --standbys` | Bytes of heap for a listener's seat and standby session | 1,245, 1,240, 1,266 | 1,427, 1,355, 1,340 |
| `api --calls 300` | Median ms for a hand-off over HTTPS, among 100,000 rooms | 7.5, 7.5, 7.4 | 6.5, 7.9, 6.2 |
| | Hand-offs a second from 64 callers | 2,311, 2,437, 2,551 | 2,495, 2,647, 2,904 |
| `idle --seconds 10` | Seconds until seven nodes are ready on four cores | 7.6, 7.5, 6.5 | 6.8, 4.4, 4.9 |
| | Cores that they use when nobody speaks | 0.55, 0.50, 0.46 | 0.52, 0.49, 0.46 |
| `start --server-cpus 30,31` | Seconds until a new voice server's first listener hears, in nine starts | 1.1 to 1.3 | 1.1 to 1.4 |
| | The same for the last of its 5,000 | 4.5 to 6.2 | 4.4 to 5.8 |
| `sdk --listeners 10` | µs in the SDK for a frame, without sockets or Opus | 1.30, 1.22, 1.38 | 1.07, 1.10, 1.15 |
