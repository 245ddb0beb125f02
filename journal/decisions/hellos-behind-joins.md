# Hellos wait while a server has no time for their joins

## The problem

In [a full cell's rejoin](../measurements/one-cell-with-browsers.md#the-second-run), 40,000 browsers got about 3,000 seats in 13 s. The TLS threads used 85 s of CPU, which is over 130,000 handshakes at the cost that they had while the room filled. Sockets, TLS and the collector took 22 cores more than before the rejoin, and a join waited 1.9 s for its token's check.

A browser pays for TLS and HTTP before the admission queue sees it. The queue then sends it on or refuses it, and it pays again. The TLS threads' low priority paces them only on a single core.

## The changes

| Change | Why |
|---|---|
| No hello is answered while joins queue for over 200 ms, or the server lacks the time for a newcomer. One in 25 ms still is | A waiting hello costs an accept and a close. The newest goes first, so those who have given up get no work. Apps' joins, at a fifth of the cost, are served first |
| A sold-out server with time to spare holds none back | It can afford its refusals, and speakers and standbys call on the same port |
| The sockets' thread's waits count as the server's only while audio takes a quarter of that thread | A hundred WebSockets on a thread that was busy with new connections made the whole server late or full |
| A WebRTC listener answers every third status. Statuses are made in groups of up to 64, and written past Netty's pipeline | The first socket that a thread serves after a sleep costs several times what the others do |

**Cost.** In a rush a speaker's, a tunnel's or a WebSocket standby's new connection waits with the crowd's, and only 40 a second get through.

The simulation has no TLS, so the first change is not fuzzed.

## On one core

A quiet virtual EPYC of 32 cores ran f884002d and 60516034 alternately, with both benchmarks at once on cores of their own. In the first pair its cores often waited for their host, and the old build's WHEP run was stopped at the limit of 115 s, warm-up included.

```sh
./stagecast bench fanout --rush --warm --client whep --transport xdp --listeners 5400 --shared-sockets --frames-per-datagram 3 -J-Xms1g -J-XX:SoftMaxHeapSize=1g
./stagecast bench fanout --rush --client websocket --listeners 2500 --stall 1000 --seconds 15 --frames-per-datagram 3 -J-Xms1g -J-XX:SoftMaxHeapSize=1g
```

| | Before | After |
|---|---|---|
| 5,400 WHEP players hear, s | (stopped), 21.2, 20.1 | 21.3, 20.6, 17.3 |
| Refused after their TLS | –, 489, 659 | 0, 0, 0 |
| 2,500 on WebSocket hear, on a cold server, s | 21.3, 13.7, 16.9 | 19.7, 15.9, 13.7 |
| The others' p99 while 1,000 stop reading, ms | 67, 50, 50 | 52, 50, 50 |
| A delivered WebSocket frame, µs | 4.5, 3.5, 3.5 | 4.2, 3.7, 3.7 |

**So 20 s is held in one run of three, and the gain is within the noise.** On a quiet machine stalled readers did not raise the others' p99 in either build. The tripling was seen on a busy one, and was not measured there again. On a machine whose every core was busy the WHEP rush took 42 s.

## What stands in the way

Of the 20 s, the voice thread takes 7.8, two thirds of it audio for those who are in. DTLS and tokens take 5.0, sockets and HTTP 3.8, TLS 1.2 and the compilers 1.0.
The profile is flat. Its largest single item is OpenSSL 3.0's decoder for the peer's certificate, at 30% of the workers' time. The benchmark's players also give up after 8 s and call again, 2,700 to 4,100 times.

## What a seated browser costs

500 WebRTC listeners sat on two real servers, on loopback without TLS, with the final's speech, on four cores of a busy machine. Each figure is for 18 s, and the builds ran alternately. The new one has the last change above and [beacons as padding](a-stall-costs-no-connection.md), which were not measured apart.

| | Before | After |
|---|---|---|
| The sockets' threads, s of CPU | 2.30, 2.43 | 0.45, 0.48 |
| Their wake-ups | 16,200, 16,400 | 4,000, 3,100 |
| The voice threads, s of CPU | 5.1, 5.3 | 4.8, 5.1 |
