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

## Two at a time

The same machine, with only two benchmarks on it. Identical builds still differed by up to a tenth in one run, and by half between runs. Threads are again of the middle run.

| | Until all hear, s | Voice | Optimising compiler | Sockets | DTLS and tokens | TLS |
|---|---|---|---|---|---|---|
| 0.5.0 | 50, 74, 50 | 14.0 | 10.3 | 11.9 | over 5.6 | 1.8 |
| **Now** | **36, 41, 54** | 11.4 | 10.1 | 7.1 | 6.3 | 2.0 |
| With [the patch](a-rush-of-browsers-again.patch) | 38, 57, 38 | 11.3 | 5.9 | 7.7 | 6.6 | 2.1 |

Here the sockets' thread did gain from the waiting hellos: 5.9 to 7.3 s, against 11.8 to 18.1. The ranges of the whole rush overlap.

The patch keeps Netty, streams and the edge's set-up from the optimising compiler. For 2,500 WebSocket listeners it took 13, 15 and 12 s against 17, 20 and 20, and a delivered frame then cost no more: 4.8, 5.0 and 4.6 µs against 5.0, 5.3 and 5.3.
It is not applied, because every role reads that file, and what it costs the API, the directory and tunnels was not measured.

## What stands in the way

A join costs about 6 ms of CPU, against a floor of 0.85. Audio for those who are in takes about a fifth of the core, so 20 s allow 3 ms.

- The two compilers take 2.3 ms a join, and the code that waits for them runs slowly meanwhile. Only a server that has run these paths before the crowd comes avoids both.
- DTLS and tokens take 1.2 ms. OpenSSL 3.0's handshake is 0.76 by itself, so it saved the thread and the real clock, but little CPU.
- The sockets' thread takes 1.3 ms, and TLS 0.4.

## Those who are seated

**A rush still delays them.** Their p99 is 106 to 111 ms during one, on WHEP and on WebSocket, and 52 to 58 after it. With five benchmarks side by side, four WHEP runs of twelve had 118 to 233.
The usual figure hardly varies with the load, and fits [the rule](../decisions/a-rush-of-browsers.md) that a server bundles six frames instead of three during a rush. To drop that rule should end the delay and lengthen the rush. That was not tried, nor were stalled readers or native listeners beside a rush measured again.
