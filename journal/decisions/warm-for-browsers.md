# Warm for browsers, and no larger bundles in their rush

## The problem

5,400 WHEP players took 36 to 54 s to get into a server with one core, against a target of 20. Meanwhile the p99 of those who were in doubled.
We expected TLS to be a large item. It is 0.4 ms of a cold join's 7. Compilers and the slow code that waits for them are half.

## The changes

| Change | Why |
|---|---|
| The warm-up has about 1,000 simulated browsers of all three kinds, over the node's own certificate | It ran none of TLS, HTTP, ICE, DTLS or SRTP. The drill's browsers moved into `server` for it |
| `compiler.txt` keeps Netty and the edge's set-up from the optimising compiler, and divides their thresholds by twenty | A method runs profiled, at half speed, until it counts as hot. One that runs once a join needed 5,000 joins for that, and now needs 250 |
| While browsers are being seated, a queue at the door no longer raises the bundle to six frames | That rule was the whole of the delay. A rush of apps is over in a second or two, and keeps it |

Streams and `CompletableFuture` were left out of those rules, since the log and the directory use them. What the rules cost the API, which also runs on Netty, was not measured.

## What each gains

```sh
./stagecast bench fanout --rush --client whep --transport xdp --listeners 5400 --shared-sockets --frames-per-datagram 3 -J-Xms1g -J-XX:SoftMaxHeapSize=1g  # and --warm
```

Each row is one run on a crowded machine, most of them under a profiler. Threads are in seconds of CPU. The second and fourth rows had an earlier list of rules, with streams in it.

| Server | Until all hear, s | Their p99, ms | Voice | Compilers | Sockets | TLS | DTLS and tokens |
|---|---|---|---|---|---|---|---|
| Cold | 41.5 | 111 | 11.7 | 9.7 | 7.1 | 2.7 | 6.3 |
| Cold, with the compiler's rules | 30.8 | 111 | 8.4 | 5.6 | 5.9 | 1.8 | 5.5 |
| Warm after 2,860 browsers, without the rules | 20.6 | 109 | 5.8 | 2.4 | 3.4 | 1.1 | 5.2 |
| Warm after 1,100, with the rules; only a queue raises the bundle | 19.6 | 82 | 7.5 | 1.1 | 3.4 | 1.2 | 4.4 |
| All three changes | 23.4 | 57 | 7.9 | 1.3 | 4.5 | 0.8 | 4.6 |
| The same, on a busier machine | 31.3 | 59 | 12.0 | 1.5 | 6.1 | 1.3 | 6.2 |
| All three changes, with over 100 threads waiting for the machine's 32 cores | 54.7 | 85 | 24.9 | 1.7 | 7.4 | 2.1 | 7.5 |

**So 20 s is not held.** Old and new were not run alternately on a quiet machine: the one try gave no figures. The last row shows the price of the third change. On a core that is half as fast, audio at three frames takes most of it before the last players are in.

With all three, 1,000 players came to a warm server that had 4,000 apps (`--beside 4000`). They took 5.3 s, and the apps' p99 went from 53 ms to 56, where it used to go to 111 or more.

**WebSocket listeners still feel it.** When 1,000 of 2,500 stopped reading on a cold server, and so called again (`--stall 1000`), p99 went from 59 ms to 184. Their audio shares a thread with the new connections, on a core that is three quarters full.
The rules for Netty shortened a cold rush of 2,000 from 13.3 and 18.6 s to 8.6 and 14.4. **They may cost steady play:** a delivered frame then took 6.4 and 7.2 µs against 6.2 and 6.4, and p99 was 74 and 57 ms against 54 and 55.

## What stands in the way of 10 s

At three frames a packet, audio for 5,400 takes 0.55 of the core, so a rush lasts 1.45 times its joins' CPU. The floor of 0.85 ms a join gives 6.7 s. A warm join costs about 2.4 ms:

| Part | ms | Floor | What is above the floor |
|---|---|---|---|
| DTLS | 0.7 | 0.22 | OpenSSL 3.0 builds a decoder for each peer's certificate, for 0.3 ms. A server's side of a handshake took 706, 556 and 721 µs, and alternately with OpenSSL 3.5 it took 508, 358 and 394. We found no supported way round that in 3.0 |
| Sockets and HTTP | 0.6 | 0.05 | 3,200 players gave up after 8 s and called again, and 1,300 were refused by the admission queue after their handshake |
| TLS | 0.3 | 0.47 on the older machine | ML-KEM and X25519, in BoringSSL already |
| The voice thread's part | 0.4 | | The seat, the answer, ICE and the keys |
| Compilers and the collector | 0.3 | 0 | |
| Token and receipt | 0.1 | 0.11 | |
