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

## Again, with the joins alone

04d93751 and de6f40a0 then ran in turns, three times each. The host was busy in the first and last rounds of 0.6.0, and in the last of 0.5.0.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| A join, µs | 320, 318, 304 | **664, 358, 558** |
| Joins a second, of 6,000 offered | 5,224, 5,564, 5,636 | **2,881, 4,817, 3,461** |
| AF_XDP, µs a frame | 2.1, 2.0, 2.5 | 2.6, 2.0, (2.5) |
| The same, ms at p99 | 53, 53, 58 | **97**, 56, **115** |
| The same with `STAGECAST_WARM_UP=off` | 54, 53, 58 | **84**, 53, **90** |

**A server that has not warmed up takes joins more slowly than 0.5.0's did,** by an eighth in the quiet round and by about twice in the others. Servers on loopback have no warm-up, and 0.6.0 leaves more to it, but the cause was not traced.
The warm-up is not why AF_XDP was late, since it is late without one too. In the quiet round it was not late at all.

`bench fanout --messages --seconds 6 --standbys` ran once, while the host was busy. Every listener got all 280 messages, and the totals were exact. The figures are the percent of CPU added in its three rounds, from least to most.

| Listeners; frames a datagram | Backend's messages | Speaker's | A burst of reactions |
|---|---|---|---|
| 1,500; 1 | 0.9, 1.2, 9.0 | -4.5, 0.9, **15.1** | -5.1, 3.5, 10.4 |
| 4,000; 3 | -7.1, 2.4, 6.8 | -7.1, 2.7, 7.5 | -10.3, -3.5, 18.4 |
