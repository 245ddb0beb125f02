# A quick test loop

**The problem.** There was one suite. It took 17 minutes on 32 cores, deleted all classes first even for one test, and stopped at the first failing module. One run hung for 90 minutes.

## Keeping real time out of the quick suite

| Option | Result |
|---|---|
| Sort tests by module | `sdk`, `drill` and `system-tests` each have both kinds |
| Search the tests' sources for clocks, sleeps and sockets | It led to 54 marked classes, and missed 16 in which only the product or a helper makes the thread |
| Watch each test as it runs: fail it if it makes a thread, or its thread's count of waits rises | It found those 16. It needs no threshold. It cannot see a clock that is only read |

Both of the last two are kept, as `TestMarksTest` and `RealTimeGuard`. The first goes by file, so it misses a clock in a class that has a mark on another method.

A wrong guess: that everything in the simulation is free of real time. Eleven classes of WebRTC tests shake DTLS hands on real threads while virtual time passes, so they cannot be replayed exactly.
They are marked `@RealTime`. The guard also found that every drill used the common thread pool for a prefix sum, which is now a loop.

## Its length

All figures are from a machine that other builds shared, so they are on the high side.
The tests without real time added up to 1,429 s, of which 59 methods took 809 s. With nearly all of those marked `@Slow`, a fresh clone took 8 min 42 s on two cores. Those above 4.5 s in that run were then marked too.

One class takes its own time and about 4 s: 3.7 s for `SequencerTest`, and 17 s for `OnAirTest`. After an edit of that test it took 22 s, and after one in `media` 32 s, because Maven compiles whole modules.
Neither the serial collector (14 s for the class) nor the first compiler tier alone (11 s) did much better than the defaults (12 s).

## Hangs and leftover processes

JUnit's timeout only interrupts, which `CompletableFuture.join` and a busy loop ignore. Running each test on a thread of its own would leave the hung one to take a core from the others, and covers neither constructors nor property tests.
So `Watchdog` prints the threads and halts the JVM. The price is that the tests which that JVM had yet to run may not be run.

Killing a process group does not reach the nodes of `up`, which have sessions of their own. `Descendants` therefore notes the tests' processes once a second, and ends those that remain.
Node's `--test-timeout` alone waited for a child that held the test's output: 12 s with a limit of 1 s. With `--test-force-exit` it took 1.1 s.

## The full suite

Maven's `--fail-at-end` skips the modules that depend on a failed one, so the runner uses `--fail-never` and reads the result from the log. Each Java suite builds into a folder of its own, so that they can run side by side, and so that linting is incremental too.

## The pages' scripts

They were checked in, minified. The build now makes them with the esbuild that `web/` pins, so a clone needs npm. The Maven packaging of that esbuild, which would have avoided this, could not be had.
