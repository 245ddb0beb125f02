# A voice server's first seconds

When half of a cell's servers were replaced during a stampede, the last listener heard after 5.4 and 9.1 s, against a limit of 5. The new
processes served only from about 3 s after they were started, and then ran cold.

Unless a line says otherwise, a voice server had four cores and joined a running cell on the same machine. "First" is from exec until a listener hears. Then 5,000 come at
once, and "all" is from exec until the last of them hears. `bench start` now does this; the comparisons used a script that it grew from. Runs of one build differ by 0.3 s.

## Where the time went

On one core, the first audio took 3.3 s, of which the process was on the CPU for 3.2. So no timer, subscription or hello is worth shortening: it is all work.
By the times in the log of loaded classes there:

| Until | What |
|---|---|
| 0.3 s | The JVM, touching its heap |
| 1.3 s | Logging, and Jackson for the cluster file |
| 2.0 s | Token keys and Bouncy Castle, whose signed jar has 1.7 MB of digests to check |
| 2.6 s | Linking the system call; the voice server is built |
| 3.0 s | The key for DTLS, made on the voice thread while that should have been dialling its cell |

I had expected Ratis, TLS and Netty in that list. A voice node never loads the first, and loads Netty only once its UDP port serves.

## Caches

First, three runs each of one build, with caches from one training program: a cluster of five nodes inside one process, three commands and some joins (2,000 for the profiles).

| | First, s | All, s | Making it on two cores, s |
|---|---|---|---|
| None | 1.31, 1.36, 1.14 | 3.79, 3.61, 3.50 | |
| AppCDS, static, from a class list | 1.00, 0.97, 0.98 | 3.47, 3.27, 3.33 | 22 |
| **AppCDS, dynamic** | 0.95, 0.83, 1.06 | 3.16, 3.08, 3.27 | 15 |
| JDK 25's ahead-of-time cache, with method profiles (5fe093a) | 1.00, 0.82, 1.07 | 3.22, 3.10, 3.40 | 29 |

The build before this work took 1.51 to 1.64 and 3.76 to 4.13 s. The step from there to "none" is unsigned jars, the DTLS key made on another thread, and a warm-up that stops at the first real joins.
I did not time those three apart. The jars had to lose their signatures anyway, since no cache takes a signed class.

I built the ahead-of-time cache first, sure that it would win. Under ZGC, JDK 25 cannot use its archived objects, and hundreds of lambdas were still made at run time. Trained on the
voice node alone, it reached the first audio in 0.65 s under G1 and 0.85 to 1.0 s under ZGC; but G1 [pauses too long](send-path.md). With the serial collector it does link ahead, and so loads all 12,000 classes at every start:
`--version` took 0.6 s against 0.5 s with no cache. Its profiles did not shorten the crowd's wait. It also holds machine code, and would steer a compiler whose work
we never throw away. The dynamic archive is as quick, and has none of that.

## What did not help the crowd

The crowd still needs 2.2 s after the first listener. Of the process's 10 s of CPU, the optimising compiler takes 4 and the key exchanges 1.7. With the ahead-of-time cache, two runs each:

| | All, s |
|---|---|
| As it is | 3.25, 3.17 |
| Compiling profiled methods eagerly | 3.32, 3.26 |
| Compiling the cryptography twenty times sooner | 3.42, 3.53 |
| Less inlining | 3.12, 3.21 |
| Not touching the heap | 3.38, 3.05 |
| The first compiler only | 2.70, 3.04 |

Only the last may be a gain, and it would be paid for during the rest of the show. On a single core, where the compiler must share with the joins, 3,000 listeners took 12 s with no cache.
A server that is to replace another in a hurry needs spare cores, or should be running already.

## Who makes the cache, and when

An archive fits one JDK and one set of jars, down to their file times, so none can be shipped. Each user makes their own, in a folder named after those facts. That also serves a read-only
installation and a tree that was copied to another host.

Making one takes as long as the demo's whole start, so neither `demo` nor `up` waits for it, and a node never does: it may be the replacement that everybody is waiting for. Nodes make it later at the lowest priority,
and `install.sh` beforehand. Only drills and benchmarks with a real load wait.

## The demo

With twelve demos at once, each on its own two cores, the first listeners came after 18.8 to 20.1 s before this work, 17.6 to 19.5 s with no cache, and 14.0 to 15.0 s with one. So a first run gains little.

With the cache, 4 runs of 10 were void, because the demo's own clients fell behind. In the one that I logged, G1 had paused their JVM for 0.3 s. I have not found why the cache made that likelier.
Six runs each with other collectors, four of them with the cache, all passed. The clients lagged by up to 161 ms with the serial collector and 81 ms with ZGC, which the demo now uses.

## Surprises

With the archive, the JDK printed three lines of "error" on standard output, which would have broken every `--json`. And Ant's `<archives>` took nine minutes
to copy Bouncy Castle's classes, where a whole build with `<zipfileset>` takes 14 s.

## Details as of 0.6.0

The manual gives what an operator needs. This is the fuller account.

### Start caches

Nodes and commands start sooner with *start caches*, two JVM class-data archives of about 70 MB each. `stagecast prepare` makes them in about 30 s on two cores, by running a small cluster on loopback.
`install.sh` does that for you. If you build an image, run it there as the user who will run the nodes. A node that finds no cache starts without one, and makes it in the background.

The caches are in `$STAGECAST_CACHE`, or else in `$XDG_CACHE_HOME/stagecast` or `~/.cache/stagecast`. The installed units use `/var/cache/stagecast`. A new build or JDK replaces them.
`STAGECAST_CACHE=none` turns them off, as does naming a garbage collector in `$STAGECAST_JAVA_OPTS`.
