# Side by side with the baseline, and the figures that were still of old releases

The manual gave no comparison with the baseline, and six of its figures were of 0.1.0 or 0.2.0. So 4e82f001 took turns with the baseline (9abe46d), and then with 0.3.0 (e3abb865), three times each.
The machine had 32 virtual AMD EPYC cores and ran nothing else. [Another entry](0.4.0-beside-earlier-builds.md#against-the-baseline) has the commands and the main figures of every run.

## With the baseline

The four rows ran at once, on eight cores each. All 24 runs held.

| Row | Ratio of CPU for a delivery, in each pair of runs | p99 in ms, baseline | p99 in ms, 4e82f001 |
|---|---|---|---|
| UDP, one frame a datagram | 1.27, 1.14, 1.14 | 49, 17, 25 | 21, 18, 19 |
| UDP, three | 1.10, 1.12, 1.12 | 52, 58, 52 | 53, 53, 53 |
| AF_XDP, one | 1.19, 1.03, 1.10 | 14, 15, 24 | 16, 15, 15 |
| AF_XDP, three, shared sockets | 1.29, 1.10, 1.08 | 52, 79, 54 | 56, 55, 55 |

The newer build was dearer in all twelve pairs. The cause was not looked for. Its simulated listeners were dearer too at one frame a datagram: 7.5 to 10.3 µs against 6.0 to 7.1.

## With 0.3.0

Five benchmarks ran at once: `fanout --memory` on six cores, `api` on eight, `idle` on four, `sdk` on two and `start` on twelve. `six-udp-3.toml` then had the whole machine.

- **Better:** a listener takes 8% less heap. Near capacity, the four faults cost no frame in any run, and the worst gap was 163 ms. 0.3.0 had 234 ms in one run, and 329 in a void one.
- **Worse:** a small cluster takes about 2 s longer to start, and has 80 MiB more resident. A frame costs the SDK 0.2 µs more. 64 callers get 7 to 12% fewer hand-offs a second among 100,000 rooms.
- **The same:** idle CPU, and a new voice server's first listener.

| Gap in ms when a server is | Paused | Deaf | Gone | Killed |
|---|---|---|---|---|
| 4e82f001 | 130, 132, 121 | 140, 115, 140 | 149, 140, 152 | 143, 163, 144 |
| e3abb865 | 234, 329, 118 | 112, 120, 129 | 139, 152, 125 | 144, 161, 149 |
