# Warm before the crowd comes

## The problem

In a push of 1.2 million to fresh servers, compilers took 174 of the voice servers' 504 cores, and key exchanges 57. The warm-up ran only the cryptography, so the queue, the seats, the roster and the sockets met their first crowd in the interpreter.

## Options

| Option | Why not |
|---|---|
| The JDK's cache with method profiles | [Measured earlier](start-up.md), and it did not shorten the crowd's wait |
| The simulation inside a node | It would teach the compiler the wrong `Env`, and leave the loops, sockets and workers cold. Not built |
| Made-up listeners on the real server | They would need exceptions in seats, lists, counts and the directory. Not built |
| **A private cluster in the process** | It costs 45 s of CPU, of which part compiles roles and clients that the node never runs |

The private cluster has eight nodes of the shipped roles, on real loops and loopback sockets, with throw-away keys and logs in memory. Waves of 100 listeners join, hear, dial their standbys, and leave or rejoin, until 12,000 have.
Compiled code belongs to classes, so the real node gains it with no line of its own changed.

## What it gains

`bench start --settled cold` and `--settled warm` bring 5,000 listeners at once to a server with four cores. The listeners and the rest of the cluster had three more, on a busy shared machine, and the two kinds were not run alternately.

| Server | Last hears, ms | The server's CPU for the crowd, ms |
|---|---|---|
| Cold | 1,341, 1,393 | 4,680, 4,770 |
| Cold, a bad run | 5,140 | 9,420 |
| Warm | 630 | 1,700 |
| Warm, bad runs | 2,537, 6,313, 6,391, 8,055, 8,211 | 3,170 to 7,890 |

**Five of the six warm runs were bad.** Two of those had their counters read. In both, the server had taken the network for full five times, and its door was shut for seconds. In the good run it never had.
Three cores cannot play 5,000 listeners who are all seated within 0.6 s, so my guess is that they reported their own lag as a queue, and that a quicker server makes this likelier. Other work shared those cores during some of the runs.
So the gain rests on one run. All of this was before each listener had a budget of its own, which no longer counts newcomers towards a full network.

## When it runs

It never holds up readiness, and begins 5 to 7 s after the start, when a replacement has met its crowd. It looks four times a second whether a role's thread is 15% busy, or other processes use half of the machine, and then sends its listeners away. After 5 s of that it ends its cluster too.
At first one busy look ended the cluster. The logs of 40 voice servers on real machines showed up to five fresh starts on one server, each after 5 to 7 s of waiting, so the slowest machines stayed cold the longest.
The lowest priority would have been simpler. But the workers' pool is shared with the real node, and a thread that the rehearsal happened to start would have kept that priority.

A node on loopback has no warm-up, and the test suites turn it off, since they start many nodes on few cores. A drill on hosts waits up to a minute for it, because [slow hosts need far longer](../measurements/first-runs-of-the-meeting.md).

## The idle hour

The JVM unloads compiled code that has not run for a while. After a short warm-up its log (`-Xlog:codecache`) put that time at 33 to 57 minutes, so `-XX:NmethodSweepActivity=0` now turns it off. Forcing 500 collections unloaded nothing either way, and no hour was waited.

## What is left

- Ratis, AF_XDP, WebRTC and the mixers are not run.
- A broker forwards only about 3,000 frames of one speaker, which is too few for the optimising compiler. Its gain and a directory's were not measured.
- A warm join cost 340 µs of the whole process's CPU in the good run, audio and standbys included. The floor is about 130.
