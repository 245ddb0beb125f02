# Why runs of a full cell are void

`final-one-cell.toml` on 0.3.0 was void for a lag of 348 ms, and had gaps of up to 376 ms on clean links. We set out to make a simulated listener cheaper. **It is no cheaper.**

## Whose the gaps were

| Second | Worst lag of any clients' thread, ms | Worst gap on a clean link, ms |
|---|---|---|
| 91 | 348 | 244 |
| 97 | 94 | 309 |
| 128 | 25 | 351 |
| 129 | 36 | 376 |

Over the 41 seconds with a full room and no fault on the audio's path, the two correlate by 0.16. So the longest gaps were not the simulated listeners'. They arose in the servers' hosts or in the trunks, whose worst delay was 311 ms, and the report cannot divide those.
The servers counted 16,396 absences, or about 400 if each is seen by all, where faults explain a few. That points to servers that stood still.

## Whose the lag is

In a later run of `stampede-full-cell.toml`, 14 of the 20 hosts with listeners never lagged by over 80 ms. Three lagged by 3.7 to 6.2 s, and their watchdogs had seen the host stall.
The servers also had CPU to spare, and sent 1 to 2 frames a datagram. A thread with 1,667 listeners is then up to 83% busy, against 28% at three frames.

## What was tried

A profile with 2,000 listeners on a thread is as flat as [before](../decisions/trunks.md#what-a-listener-still-costs): about two thirds is the SDK itself, and the hottest places look like some forty loads that miss the cache. The rig's own part is too small to halve the cost.
The parallel collector gave 10,175 samples against G1's 9,783, in one run each on a busy machine. A stand-in for the SDK would be cheap, but the drill would no longer judge what users run.

One thing changed. Behind trunks, the lag was the time since a thread had last emptied its pipe, so a standing backlog of 15 ms could count as 348. It is now a bound on how long a datagram really waited.
The limit is still 200 ms. No full cell has been run to see how much that changes.
