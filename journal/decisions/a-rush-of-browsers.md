# A rush of browsers on one core

## The problem

Seating 5,400 WHEP players on one core took 90 s. Joins were spaced by a guess of 6 ms each, divided by the spare time, so the guess looked like the cause.
It was not: with the spacing removed, the same join still took 77 s. A profile of that run, in seconds of CPU:

| Audio and the rest of the voice thread | Compilers | DTLS | HTTP | Collector | TLS | Tokens |
|---|---|---|---|---|---|---|
| 33 | 15 | 10 | 8 | 7 | 1.5 | 1.2 |

The players who are in already take their share of the core for as long as the rest are joining, and so do the optimising compiler and the refusals. So each second of real work costs two or three.
The floor is the curves of TLS, DTLS and the token, which took about 0.6 ms a player in these profiles, or 3 s in all.

## What was changed

The figures in this table and the next are single runs with a profiler, on a machine whose other cores were overloaded. Compare them only with each other.

| Change | What it gained |
|---|---|
| Browsers wait in the admission queue, and a DTLS step occupies a worker until it is done | No speed by itself. Joins are paced by their real cost, and the guess and the listeners' second filter of bad tokens are gone |
| BoringSSL does DTLS's signature, check and key exchange | The handshakes' threads went from 9.9 s to 6.3 s |
| The library's DTLS connection is dropped after the handshake, and 400 bytes answer a repeat or a goodbye | A player and its standby went from 21.4 KB of heap to 6.9 KB (`bench fanout --client whep --listeners 1500 --standbys --memory`). Other changes to a seat lie between those two runs |
| TLS handshakes get a sixth of an ordinary thread's share, so a player waits before its TLS and not after | TLS went from 6.5 s to 2.2 s, since fewer players were refused after their handshake. The same run had a larger heap and the fix below |
| A server bundles up to six frames while over 100 browsers a second join each of its threads | 77 s became 54 s, together with the next row. Seated listeners' p99 rose from 61 to 110 ms just after the rush |
| Each player keeps the host's note of its route | The look-up was 2.6 s of the 20 s spent sending, and no longer shows |

## What did not work

| Trial, at four frames a packet unless it says otherwise | Seconds |
|---|---|
| As it is | 65 |
| Netty, the DTLS library and the streams sent early to the quick compiler for good | 59 |
| `Tier3DelayOn=0`, so that less code is profiled | 63 |
| The optimising compiler's thresholds twenty times higher, with the larger bundles | 40, against 54 |
| No optimising compiler at all | 25 |

The last two apply to every role of a process and to its steady state, so neither was adopted.

The first version of the short DTLS state had both ends repeat their last flight whenever the other's came, for ever. Only a profile showed it. Now only a server repeats, and only for a record that it has not seen.

## Costs

A speaker's or a standby's new TLS connection waits in the same queue as the crowd's, and that queue now moves only as fast as whole joins do.

## Where it stands

The aim of 20 s was missed. All players come at once, each with a TLS connection of its own, to a server that has just started:

```sh
./stagecast bench fanout --rush --client whep --transport xdp --listeners 5400 --shared-sockets --frames-per-datagram 3 -J-Xms1g -J-XX:SoftMaxHeapSize=1g
./stagecast bench fanout --rush --client websocket --veth --listeners 2500 --frames-per-datagram 3 -J-Xms1g -J-XX:SoftMaxHeapSize=1g
```

| Seconds until all hear | 0.3.0, one run | Now | Now, with no optimising compiler |
|---|---|---|---|
| 5,400 on WHEP | not done when it was stopped at 100 s, start-up included | 65, 59, 53 | 43, 44, 30 |
| 2,500 on WebSocket | 24 | 39, 30, 23 | |

These ran on a virtual EPYC of 32 cores, with six benchmarks side by side, and three for 0.3.0. In the first two rounds its cores often waited for their host, so only the third compares with 0.3.0.
The higher thresholds gained nothing there: 64, 60 and 52 s. What is left is cold Java code: even with no optimising compiler a join costs about four times its curves.
A server that has been running for a while was not measured.

## The API's port

The lower priority of TLS threads at first applied to the API too, where nothing is gained by it. It now applies only to a voice server's port.
The fear was that a busy node would starve a backend's new connections, and that was not seen. A registry shared one core with three busy loops, on a busy machine, and 32 clients made a connection for each call.
In two runs each, it took 250 and 309 a second at nice 8, and 265 and 292 at nice 0. With an RSA certificate it took 101 and 112, and 119 and 138. No call failed.
Audio threads at nice -15 would press harder, and were not tried.
