# Gaps on bad links

## The problem

With 4% loss in bursts of 90 ms, round trips of 80 to 190 ms and 60 ms of jitter, listeners were reported to have gaps of 6 to 10 s. The aim is that
no gap outlasts the link's own outage by more than a round trip and 100 ms. The drill measures that as `outage_extra_ms`, with the round trip that the link has without its jitter.

## The cause

We guessed at the back-offs, or at a failover that loss sets off. It was distance. The worst `gap_ms` of 8 simulated seeds, on those links:

| Round trip between regions | Age by round trips | [With wall clocks](age-with-wall-clocks.md) |
|---|---|---|
| One region | 273 | 276 |
| 100 ms | 265 | 274 |
| 220 ms | 3,750 (5,396 in one run on real processes, void for the clients' lag) | 371 |

Frames looked about 380 ms old, so jitter decided whether any was played, and the listener went from server to server in vain.

## What was left

`bad-links` over 50 seeds. Each row adds to the one above.

| Change | Seeds that fail | Worst extra |
|---|---|---|
| Frames wait behind a hole for a round trip and 60 ms, less the jitter | 40 | 257 ms |
| A new session whose frames are nearly too old pings every 40 ms, a few times | 34 | 167 ms |
| The jitter is taken off twice | 13 | 135 ms |
| That limit also holds while a standby plays, and counts no round trip for the first 25 frames | 2 | 129 ms |
| A newcomer does not begin on a frame that looks over 360 ms old before its first pong | 0 | |
| 16 of those quick pings, where it was 8 | 0 of 100, where it was 1 | 82 ms |

The rule for newcomers plays no frame more. It moves a wait of one round trip from after the first two or three frames to before them.

## What the shorter wait costs

Before, frames waited for a repair until they were 360 ms old. We expected a limit to cost most repairs. It costs few, because on these links the unasked copies do the work.
In one region, with seed 1:

| Longest wait | `outage_extra_ms` | `delivered_of_link_allows` | `concealed_ms` |
|---|---|---|---|
| Until the frame expires | 176 | 1.065 | 1,571 |
| The best ping and 60 ms | 139 | 1.066 | 1,351 |
| The best ping | 99 | 1.063 | 1,756 |
| The best ping less 60 ms | 88 | 1.055 | 1,850 |
| As chosen | 36 | 1.063 | 2,003 |

Links of up to 70 ms still wait until the frame expires. They get no copies, and with the limit one of them lost a frame that a third request would have fetched.

A fixed offset from the best ping fails over many seeds, since a young session's best ping can be 120 ms too long.

## A lost handshake taken for a crowd

In seed 92 a listener played four frames and then none for 333 ms. Its handshake had taken 660 ms, most likely for lost hellos, which looks like the queue of a crowd that is joining.
So its pings were kept 400 ms apart, while its frames looked up to 30 ms too old for want of a quicker one. Now they are kept apart only while the latest delay is still long. That seed's worst extra fell from 147 to 38 ms.

Seeds 1 to 50 then passed, with a worst extra of 94 ms. Seed 14 had stopped failing with an earlier, unrelated change, so its cause is not known. Seed 79 fails with 272 ms, in a listener's first two seconds, and has not been traced.
