# A voice server on many cores

One run each, at 40b88f92, on an idle virtual EPYC of 32 cores. Each command begins with `./stagecast bench fanout --crowd --transport xdp --frames-per-datagram 3 --warm-up 12 --seconds 5`.
Most listeners' audio is dropped past a veth pair, so these are costs of sending only.

| Arguments | Held | Result |
|---|---|---|
| `--listeners 200000 --standbys --server-cpus 0-15` | yes | Every frame arrived, p99 was 47 ms, and the server used 11.4 cores. The hub and each of the 14 shards were 60 to 65% busy |
| `--listeners 80000 --standbys --server-cpus 0-3` | no | Every frame arrived and p99 was 86 ms, but it needed 4.1 frames a datagram, and 3.6 cores |
| `--listeners 50000 --servers 4 --server-cpus 0-15 --fault kill` | yes | The worst gap of the victim's 2,100 real listeners was 390 ms, and that of the others 362 ms. All 8,000 together lost 23,744 frames, or three each |

The collector took 0.6 cores throughout the second run. The benchmark gave every server a soft limit of 256 MiB on its heap, which 80,000 listeners outgrow. It now sizes the heap by the listeners.

## The next limits

- **The hub** took 0.31 cores at 80,000 listeners and 0.6 at 200,000, so one process would stop near 300,000. It still makes the advice in each seated listener's pong, and visits every seat twice a second. Shards could draw the spare from a snapshot of the cell instead.
- **A datagram** cost 3.4 µs of CPU on 16 cores, with all other work counted, against the kernel's floor of 1.5.
- **In the failover**, the survivors' own listeners fared nearly as badly as the victim's. That points to the survivors' CPU, which must also take tens of thousands of handshakes for new standbys.
