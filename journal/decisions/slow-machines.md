# Slow machines get fewer listeners

## The problem

In the final at full size, 94% of the gaps over 250 ms were on voice hosts that had over 2 of their 8 cores stolen, and standbys sent 11% of all frames.
A host that was slow for 5 s stayed so for the next 30 in 73% of cases. Yet nothing remembered it. A server sent listeners away only after 400 ms of unbroken lateness,
offered its seats again as soon as they were empty, and was dealt standbys by its seats alone.

## The fault

`[[stolen_time]]` replays the 120 hosts' own measurements. The trace has, for each second, the cores stolen and idle and the latest wake-up on any core. It has no single stalls, so `StolenTime` draws them:

- A core stands still for stolen / (8 - idle) of the time, since only a core with work can be robbed.
- The lengths are exponential, with a mean of the latest wake-up / 6.5, which is what makes the longest of several hundred about that long. One core has exactly the longest.
- Each thread has a core of its own. Nothing models the wait for a core that the rig's own threads caused on those hosts.

It is no entry of `[[faults]]`, because a fault excuses frames and hides its victims from later faults.

`scenarios/slow-machines.toml` is half a cell of the final, with 250 listeners on each server in place of 5,000, and 240 µs for a datagram in place of the 12 that were measured.
With no tuning, 0.5.0's code gave a gap of 314 ms and a standby share of 11.0% on its first seed, and 383 ms and 7.7% on its second. The final had 438 ms and 11%.
The scaling is unkind in two ways. Datagrams between nodes cost twenty times as much too, and a wave holds its thread for 15 ms where a real one takes under 1.

## The rules

| What | Rule |
|---|---|
| Delay | How long a roll call waited for the hub, and then how far the slowest shard is behind. Both show on an empty server, so it is not taken for cured. While it is gray and its audio is late, 400 ms |
| Lateness | The delay that it reached in 8 of the last minute's 240 quarter seconds |
| Weight | 1 up to the greater of 40 ms and 1.5 times the median of the other servers, and 0 from twice that. It falls over 3 s, and rises over 30 |
| Offers, standbys | In proportion to the weight. With a weight of 0, only if there is no other |
| Seats | It keeps twice its weight's share of the cell's mean, and asks the rest to move, to standbys that have more weight, seats and time. At most an eighth of its seats a second |
| The way back | By newcomers, and by the relief that servers ask for when they lack seats or time. Nobody is moved back for nothing |
| Patience in the roll call | 3 times the third worst quarter second, less 45 ms. At most what a gap of 250 ms leaves: 82 ms at three frames a datagram, and 22 at six. If the standbys are busy, its present lag, as before |
| Shedding for the network | Waits while the standbys have time and seats, and no longer for a fixed 3.4 s |

`Grayness` keeps only its first job, which is to have the standbys play at once. The move is the protocol's `Move`, so released apps follow it.
