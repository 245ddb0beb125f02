# What an idle cluster does

The seven nodes of `stagecast up` used half a core with nobody speaking, and half of that was in Raft's and gRPC's threads. We expected heartbeats, which cannot be slowed without slowing elections.
Counting each thread's wake-ups showed the registry's submitter running 13 times a second. The cluster was writing.

A lease is granted only after an entry of the log, so that a deposed leader grants none. Three brokers each asked five times a second, each at a moment of its own, so nearly every request had its own entry, synced on three members.

| Option | Verdict |
|---|---|
| Ask less often, or make entries wait longer than their 50 ms | Not built. Both spend the tries that [a lease](lease-length.md) has in hand against loss |
| Confirm leadership by a round of heartbeats instead of an entry | Not built. It still costs the gRPC calls, and the fencing argument would have to be made again |
| Brokers ask when their wall clocks pass a multiple of 200 ms, and the registry waits 5 ms for the others | Kept. Only the clock's phase is used, so a wrong or stepping clock never lengthens the interval. Brokers that are far apart share less, and are no worse off than before |
| Empty voice servers skip their 20 ms step, and idle sender threads sleep for 2 s | Kept |
| `-XX:CompileThresholdScaling=0.25` | Dropped: a quick start and a small demo matter more |

`bench idle`, side by side on two cores each, on top of ac84fde:

| | Cores, 10 to 20 s after the start | 35 to 70 s | Ready in, s | MiB |
|---|---|---|---|---|
| Before | 0.53, 0.54, 0.54 | 0.40 | 13.7, 14.5, 16.3 | 767 |
| With what was kept | 0.38, 0.41, 0.40 | 0.31 | 14.0, 14.1, 14.6 | 765 |
| And compiling sooner | 0.36, 0.34, 0.34 | 0.26 | 14.7, 15.4, 16.5 | 784 |

Raft's threads fell from about 0.22 of a core to 0.11. Most of what is left is the roles' own threads, which wake about 1,500 times a second between them for pings, probes and reports, at over 100 µs each.
Those messages are the failure detection, so they stay. Sending them in step too would save wake-ups, but in a full cell would bring every server's ping to a bridge at once.
