# What recording and the timers of empty rooms cost

All of these ran on 4 cores of a busy machine, which also carried the brokers, the bridges, the speakers and the store. They show CPU time, and prove no capacity.

## `stagecast bench recording`

Each of the two recorders has one core and a heap of 384 MiB, and records every room. The CPU time includes compiling.

| Rooms | Store | Whole files | Cores of the busier recorder | From the first stop to the last file |
|---|---|---|---|---|
| 50 | SeaweedFS | 50 | 0.22 | 7 s |
| 300 | folder | 300 | 0.25 | 11 s |
| 600 | SeaweedFS | 600 | 0.44 | 36 s |
| 1,000 | SeaweedFS | 0 | 0.44 | 70 s |

With 1,000 rooms, 9% of the frames were missing, and every file said that it was not whole. The recorders used under half of their cores, while the speakers, brokers and bridges shared two. So the loss was probably before the recorders, but that was not shown.
A second try at 1,000 ended because the registry did not answer in time. With 300, a starved speaker skipped two frames, which it never numbered.

## A full disk

Both recorders had a tmpfs of 2 MiB, which was filled 5 s after a speaker was started. One recorder was then killed and restarted. The file had all 601 packets, and was called whole.

## A million rooms with a timeout

In the simulation, 1,000,000 rooms had `empty_timeout_s` 100, in a cluster of 16 nodes. All nodes together used 0.2 to 0.35 s of CPU for each second while the new leader went through the rooms, which took 50 s, and 0.05 to 0.13 s afterwards.
From 101 s on, 1,000 rooms ended each second.
