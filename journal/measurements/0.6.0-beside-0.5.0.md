# 0.6.0 beside 0.5.0 and Mumble

04d93751 and d5beb8ac ran in turns, three times each, on a machine of 32 cores that ran nothing else. The first five benchmarks ran side by side, on six or eight cores each. Its host was busy in the first round of both, and in the last of 0.6.0.

| `./stagecast bench` | 0.5.0 | 0.6.0 |
|---|---|---|
| `fanout --listeners 2000 --frames-per-datagram 1 --standbys`, µs a frame | 7.5, 6.6, 6.7 | 7.6, 6.8, 7.2 |
| `fanout --listeners 1500 --peer mumble`, beside each | 8.3, 7.7, 7.8 | 8.5, 7.2, 9.0 |
| `fanout --listeners 5000 --frames-per-datagram 3 --standbys` | 2.5, 2.5, 2.5 | 2.8, 2.2, 2.7 |
| `fanout --listeners 6000 --frames-per-datagram 3 --standbys --transport xdp` | 2.0, 2.1, 1.8 | **(2.2), (1.7), (3.8)** |
| The same, ms at p99 | 57, 58, 54 | **297, 107, 371** |
| `directory`: 200,000 rejoin, s | 6.5, 4.0, 3.4 | 3.8, 3.0, 2.9 |
| The same by receipt | 3.4, 2.0, 2.3 | 2.4, 1.3, 1.6 |
| `joins --server-cpus 0,1 --rates 3000,6000,6000 --seconds 2`, µs a join | 356, 238, 291 | **616, 423, 575** |

- **A frame costs what it did.** Against Mumble in the same round it costs 0.81 to 0.94 at one frame a datagram, and a third at three.
- **On AF_XDP no run of 0.6.0 held.** The cause is not known. That server alone is not on loopback, so its warm-up, which shares its one core, is the first suspect.
- **The directory** is a quarter quicker by the medians, and far from its target of 1 s on eight cores.
- **The joins cannot be compared.** Three benchmarks of messages ran beside those of 0.6.0 and nothing beside those of 0.5.0, which was a fault of the script. They may still be dearer. Those three gave no figure, since they were cut off after 150 s or their lines were.
