# What a simulated listener costs

`stampede.toml` was void at df58385: its listeners heard again in time, but their threads fell 422 ms behind. And a simulated listener cost
about 22 µs a datagram, which set the price of every large run. We wanted no lag, and 6 µs. We got the first, and not the second.

Unless stated, figures are from `drill --against` a cell of two servers, with all listeners on one thread and a socket each, three frames a datagram, on a busy shared machine.

## The lag was the order of work, not its amount

We expected slow cryptography, and went looking for a faster library first.

| µs, three warm rounds | X25519 | Ed25519 sign | Ed25519 verify |
|---|---|---|---|
| Bouncy Castle, which we use | 98-99, and 36-39 to make a key | 39-40 | 94-96 |
| JDK 25 | 172-173 | | |
| libsodium, through the foreign-function API | 45 | | |
| OpenSSL (`openssl speed`) | 37 | | |
| Amazon Corretto Crypto Provider 2.5.0 | has none | 10 | 39-40 |

A client's join has one key and one agreement, 135 µs, and nothing in it was repeated: certificates were already checked once for each process. Native code would
halve that, but the SDK cannot have it, and a drill should run the SDK that users get. On the server it would take two native libraries to save about 145 µs of a join's 690. We took neither.

135 µs for each of a thread's 625 listeners is 85 ms, not 422. The rest was our own doing:

- **The timer wheel fed on its own delay.** A burst of tasks ran for 2 ms and then asked to go on in the next millisecond. A wheel that was catching up gave it one
  of those for each millisecond that it was behind, before it looked at a socket again. Timers that are set during a catch-up now wait for the next turn.
- **Each join minted its token,** which is a backend's work. Tokens are now made before the clock starts, and kept for a rejoin.
- **Key exchanges ran where their datagram fell due,** ahead of seated listeners' audio. They now queue, and get 1 ms after each turn that has emptied the sockets.
- **The compiler took half of the core** whenever a rejoin reached code that had not run before. Client threads now take the audio threads' priority.

| 1,250 listeners rejoin twice; single runs | Lag, ms | Longest wait for a key exchange, ms | All hear in, s |
|---|---|---|---|
| df58385 | 521 | | 1.79 |
| The first three (6bf80dc) | 128 | 253 | 1.17 |
| The same, with the compiler told never to bet on a branch (`-XX:PerMethodTrapLimit=0`) | 330 | 286 | 0.83 |
| With priority (d2e1175) | 34 | 219 | 0.80 |

Our first version ran key exchanges in every turn. With 5,000 listeners on the thread, it read 256 sockets and then spent longer than that on joins, and lagged 1,169 and 1,765 ms. Emptying the sockets first made that 454 (587b807).

### This changed what the lag measures

A newcomer's wait for its key exchange used to be part of the lag, and now is not. We think that this is right: the lag voids a run because a late client blames its server and asks for help, and a newcomer whose timers stand
still does neither. The wait cannot flatter the relay's times, since it lies inside `rejoin_s` and `first_frame_s`. It can flatter its load, by spreading the hellos. So it is reported, and voids a run above 500 ms,
a third of the time that a server needs for its 5,000. It was 218 to 244 ms in the runs that passed below, so the old measure would still have voided them.

### On 32 cores

`stampede.toml`, alternately, on a virtual machine whose host was busy. The last column is how long its cores waited for the host's, in all, during a run that used about 880 s of CPU.

| Commit | Verdict | Lag, ms | Key exchange's wait, ms | Worst rejoin, s | Stolen, s |
|---|---|---|---|---|---|
| df58385 | void, void, void | 9,491; 10,280; 968 | | 13.0; 14.0; 2.7 | 832; 700; 280 |
| 587b807 | void, void, passed | 1,214; 277; 141 | 873; 355; 414 | 2.4; 2.0; 2.2 | 627; 249; 148 |

We blamed the host, and were only half right. On a quiet machine cf3014b was void too, at 242 ms, in the first rejoin alone. `-Xlog:deoptimization` then showed two dozen traps in compiled code as the first rejoin began, at branches
that the sound check never takes. So the flag that had seemed to make things worse above was the cure: it left none. That one run had only shown the compiler competing for the core. The client's heap also grew to 5.5 GB
between collections, all of it fresh pages. We changed both at once (86787ca), and cannot say how the gain divides. On an idle machine, with under 8 s stolen:

| Commit | Verdict | Lag, ms | Key exchange's wait, ms | Worst rejoin, s | Worst gap, ms |
|---|---|---|---|---|---|
| df58385 | void, void, void | 825; 553; 306 | | 2.1; 2.2; 2.0 | 569; 348; 232 |
| 875e221 | passed, passed, passed | 80; 42; 24 | 218; 220; 244 | 1.9; 2.0; 2.1 | 123; 82; 69 |

## The steady cost is waiting for memory

With 2,000 listeners, 70% on fibre and 30% on phone links, df58385 cost 15.1, 15.6 and 16.9 µs a datagram. (We saw 22.8 too, with 2,500 listeners on a thread that had fallen behind.) `perf` gave:

| Share | Where |
|---|---|
| 28% | the kernel: `epoll`, one `recvmmsg` for each socket, and sleeping a thousand times a second |
| 11% | ChaCha20 and SHA-256 |
| 4% | reading the clock |
| 57% | the rest of the SDK, the link model and the judge, with no line standing out |

The first three rows are 7 µs, so 6 was never in reach with a socket for each. The last row is mostly cache misses: a listener is some forty objects, and is visited every 60 ms, after 2,000 others.
`bench sdk` shows it without sockets. The same code costs 0.7 µs a frame with 10 listeners and 1.3 to 1.7 with 2,000.

| Attempt | µs a datagram | Kept |
|---|---|---|
| ChaCha20 by words and without garbage; a socket leads to its client in one step; a delay line keeps its first datagram in a field (67441e1) | 15.0, 13.2, 14.5, 12.1 | yes |
| List each listener's objects by reflection, and read them all before its turn, so that the misses overlap (687c1cc) | 14.3: the time only moved into the fetching | no |
| The parallel collector, for its cheaper write barrier | 15.3 | no |
| ZGC | 14.2, 16.4 | no |
| `-XX:PerMethodTrapLimit=0` | 15.1, 15.6 | yes, for the lag |

So the code gained about a tenth, barely outside the noise, and the flag that ends the lag spends it again. Not tried: one socket for many ports, which needs root or a routed range, and sparing the SDK its full check of each promise that a later datagram has already kept (about 5% in the profile).

## Memory and pauses

A listener takes about 6 KB of heap. A host's young collections copy those who have just joined, so they are longest while the audience grows. With two collector threads they took 12 to 50 ms for 5,000 listeners.
A young generation of 512 MiB in place of 128 made them rarer and worse, 56 and 88 ms. Promoting at the second collection cut the longest with 2,000 listeners from 28 and 41 ms to 18 and 20, and stayed.

## The size of a host's record

It does not grow with listeners, but with the cells whose listeners the host plays: the longest gaps and a histogram for each second of each cell. In the 100,000 run, hosts that played six cells wrote 152 KB, of which the cells were 130.
Writing gaps as arrays of differences saved 12%, and rounding them to 0.1 ms 24%. Neither was worth a second format, since a host that has a `region` plays only that region's cells. Reading and judging 700 copies of the largest record took 13 s and 2.3 GB.

## What the server's figure turned up

Measuring `bench joins` again showed no gain from any of this, about 500 µs a join before and after, and a loss that nobody had noticed. At 10 times its capacity a server completed a quarter to a third of its peak, where the manual
said 79%. Turns had since been capped at 1.5 s for a stampede's sake (6264470), so a lasting flood came back every second. Sending the excess away for 5 s (f78f5ee) brought it to 69%.
