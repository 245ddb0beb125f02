# Each tape has its own clock

**The problem.** Frames were dated by the cluster's clock. That follows steps of the hosts' clocks, and at a recorder it also lags by the delay of its link. Steps of -2 s and +10 s, and a queue of 550 ms, each spoilt files.

| Option | Why, or why not |
|---|---|
| Note each step, and move the later frames | It needs a threshold, and the 550 ms were under the old one of 1 s. After a step back, a time names two moments |
| Have the registry log steps | It misses those while it is down, and a wrong cut drops audio |
| Set a tape's clock once, and align tapes by their common frames | Chosen |

The file goes by the tape that has its first frame. Each later tape is shifted by the median difference over the frames that it shares with an earlier one, anew for each piece.
A tape that shares none is placed by how far the cluster's clock was from the last tape's. Each tape dates the stop on its own clock, and within 3 s of a step it takes the time at which it heard of it.

The first version trusted the monotonic clock, which stands still while a machine is suspended. That tape then dated the stop too early, and the other's frames were cut off. So a tape takes a new clock when the cluster's leaps ahead, and a stop that is over a second before another tape's is ignored.

In the simulation every frame, and the end, stay within 25 ms of the truth through steps of -1 h, -2 s and +10 s, with and without restarts.

A step while no recorder runs is seen by nobody. One forward then becomes unwatched silence. One back shows in frames, or a stop, that are dated seconds before the end of an earlier tape. A stop shows it only if [that tape was in touch](../bugs/storage/missed-stop-taken-for-a-step.md).
