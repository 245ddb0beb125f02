# What the stolen time of rented machines is

## The question

Voice hosts lose a fifth of their time while nearly half of their cores idle, and their threads wait for a core as long as they run.
Is that the cost of waking a virtual core that has halted? Then a server could avoid it, by keeping its cores awake or by using fewer. Our own machine has no stolen time to try that on. 32 machines for 90 s should include a few slow ones.

## The answer

**No.** Leaving the threads to the kernel gave the shortest tail, and nothing was built.

Six threads each worked for 1 ms in every 3, on 32 machines of 8 cores. Every machine tried each way three times for 6 s, in turns. The run cost 10 core-hours.

| | Stolen, thousandths of a core | Turns over 20 ms late | Over 100 ms | Latest turn in 90% of the trials; in all |
|---|---|---|---|---|
| Left to the kernel | 150 | 0.14% | none | 18 ms; 62 |
| Idle cores kept awake by threads of the lowest priority | 104 | 0.68% | 0.18% | 33 ms; 405 |
| Kept to four cores | 101 | 3.9% | 0.47% | 157 ms; 402 |
| One pinned to each of six cores | 128 | 0.28% | 0.035% | 25 ms; 210 |

One machine lost 2.3 to 2.5 cores whether its cores halted or not, so its host was short of cores. Cores that never halt were stopped less often there, but for longer. Pinning, which had looked good in one run of a cell, is worse too.

This load of two cores lost 2% of its machines' time. On the same day, listeners' hosts that used 2.2 cores lost 7%, and voice hosts that used 3.3 lost 15%. The machines that were throttled kept about 0.3 of their cores, at each size.
So we take it that a machine is sure of about that share, and gets more only while its host has it. What helps, then, is less CPU for each frame.
