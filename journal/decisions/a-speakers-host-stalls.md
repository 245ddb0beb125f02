# A stall of a speakers' host is excused too

## The problem

Any speaker that lagged by 200 ms voided a run, even if its host's watchdog had seen a stall. In a night, every listeners' host has hundreds of speakers, and at full size 29 hosts stalled. So no night could have had a verdict.

## Options

The listeners who hear the stall are on other hosts, and judge each gap as it ends.

| Option | Why not, or why |
|---|---|
| The judge takes the stalls off afterwards | A record keeps only the longest gap of each cell and period. Shortening that one would hide the next |
| Hosts tell each other of stalls | The news can come after the frame that ends the gap |
| **The speaker captures nothing in a stall, and its next stamps say how many slots that was** | It needs no new path. Such slots are not owed, like a pause |

The count is needed for three things: a hand-off's gap, in which nothing is owed anyway; the excused share, which counts each listener who lost speech, so one caster weighs as much as its audience; and a speaker and a listener on one host, whose stall must be taken off only once.
Only the watchdog decides, the bound of 5% covers both kinds together, and order, age, bytes and fencing count as always.

Two things still count against the relay. Frames that were captured before the stall, and were still in the speaker's simulated link, arrive late by its length or not at all. And a frame of under 16 bytes has no room for the count.

## Tried

A night of 550 listeners and 124 rooms in two regions, by `drill meet` with seven hosts on six overloaded cores. We stopped the casters' host for 701 ms. The longest gap in that phase was 366 ms, its lag of 711 ms voided nothing, and with a like stall of a listeners' host 1.6% was excused.
The run was void all the same, and rightly: a host with no stall fell 328 ms behind, while over 40 threads waited for a core. It says nothing about the relay. With four regions, the 49 nodes did not start within two minutes on those cores.
