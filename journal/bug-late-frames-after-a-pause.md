# A process that has stood still plays some frames late (open)

**Found by** our own workloads: after a stop of 1.4 s on full cores, 256 of several hundred SDK listeners each played a frame at 400 to 600 ms.

**Guess.** Statistics and a lambda came between the SDK's last look at the clock and the callback.

**Change.** That look is now the last thing before the callback. It did not cure the symptom. One run each, of 400 listeners in one process, on four cores that the cluster shared:

| Frames over 400 ms old | Before | After |
|---|---|---|
| 15 stops of 1.4 s, beside eight busy loops | 174, up to 680 ms | 230, up to 488 ms |
| 60 stops of 450 ms, each as a frame comes | 2, up to 570 ms | 0 |

**What is left.** A thread can be stopped between any look at the clock and the application's first instruction, and no code in the SDK can prevent that. Whether that explains the first row is not known.
The run dated frames at an RTP sender, while the SDK dates them from the node, which was starved too. Next: date them at an SDK speaker, and give the cluster cores of its own.

**Cost.** Two more readings of each clock for a frame, at most. Not measured.

**Tests.** `HandOverTest`. Its second test is expected to fail.
