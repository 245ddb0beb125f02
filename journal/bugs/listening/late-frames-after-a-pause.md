# A process that has stood still plays some frames late (narrowed)

**Found by** our own workloads: after a stop of 1.4 s on full cores, 256 of several hundred SDK listeners each played a frame at 400 to 600 ms.

**Guess.** Statistics and a lambda came between the SDK's last look at the clock and the callback.

**Change.** That look is now the last thing before the callback. A run that dated frames at an RTP sender showed no gain: 174 late frames before, and 230 after.

**Measured again**, with an SDK speaker that stamps each frame with the machine's monotonic clock, which the callback reads first of all. 400 listeners in one process shared five cores with the cluster.

| | Played | Over 340 ms old | Over 400 ms |
|---|---|---|---|
| 10 stops of 1.4 s | 323,000 | 7,113 | 0 |
| 15 stops, beside eight busy loops | 447,000 | 11,083 | 1, at 407 ms |

The SDK never took a frame for younger than it was. So its dates are right, and that one thread lost its core between the last look and the callback.
With an RTP sender the same run had one late frame too, at 502 ms, and no date was more than 13 ms too young. The 230 were not reproduced; that run's program is not kept, so why it saw them is not known.

**What is left.** A thread can be stopped between any look at the clock and the application's first instruction, and no code in the SDK can prevent that. The same holds for a WebRTC sender and its system call.

**Cost.** Two more readings of each clock for a frame, at most. Not measured.

**Tests.** `HandOverTest`. Its second test is expected to fail.
