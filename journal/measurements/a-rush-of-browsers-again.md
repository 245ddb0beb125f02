# A rush of browsers, again

5,400 WHEP players come at once to a voice server that has just started, on one core. **The target of 20 s is missed.**

```sh
./stagecast bench fanout --rush --client whep --transport xdp --listeners 5400 --shared-sockets --frames-per-datagram 3 -J-Xms1g -J-XX:SoftMaxHeapSize=1g
```

## Side by side

Eight benchmarks shared a virtual EPYC of 32 cores, which slows each of them. Threads are in seconds of CPU, in the middle run.

| | Until all hear, s | Voice | Optimising compiler | Sockets | DTLS and tokens | TLS |
|---|---|---|---|---|---|---|
| 0.5.0 | 55, 67, 56 | 15.8 | 12.3 | 11.9 | over 6.1 | 2.1 |
| [DTLS on OpenSSL](../decisions/dtls-without-threads.md) | 56, 63, 51 | 16.2 | 12.8 | 12.1 | 7.9 | 2.4 |
| And [hellos that wait](../decisions/hellos-that-wait.md) | 63, 62, 61 | 18.6 | 14.8 | 11.2 | 8.4 | 3.2 |
| That, with Netty and the edge's set-up kept from the optimising compiler | 57, 55, 63 | 16.7 | 9.1 | 11.0 | 8.1 | 3.4 |
| That, with the optimising compiler for a list of audio classes only | 50, 50, 46 | 16.4 | 3.5 | 9.9 | 8.1 | 3.5 |
| That, with the optimising compiler at nice 19 | 58, 64, 53 | 23.3 | 4.6 | 12.7 | 7.8 | 3.3 |
| That, with no optimising compiler | 39, 47, 40 | 14.5 | 0 | 9.4 | 7.2 | 3.4 |

Three in ten samples of Java were in the interpreter. Keeping the compilers' thresholds from rising with their queues (`Tier3LoadFeedback=10000`, `TieredCompileTaskTimeout=5000`) gained nothing: 57, 69 and 56 s against 61, 55 and 49.
