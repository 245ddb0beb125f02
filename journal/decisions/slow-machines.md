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
| Patience in the roll call | 3 times the third worst quarter second, less 45 ms. At most what a gap of 250 ms leaves: 82 ms at three frames a datagram, and 22 at six. If the standbys are busy, or over a third of its listeners are an edge's, its present lag, as before |
| Shedding for the network | Waits while the standbys have time and seats, and no longer for a fixed 3.4 s |

`Grayness` keeps only its first job, which is to have the standbys play at once. The move is the protocol's `Move`, so released apps follow it.

Two more changes came from reading what single listeners got:

- **A hub that stalled between reading and ticking took its feed for dead,** since nothing had come for 40 ms. It told its listeners, they all asked for cover, and those on unsteady links skipped two or three frames to the standby's newest.
  Silence now counts only up to 12 ms after the socket was surely read.
- **A standby that stops sends the bundle that it has begun.** Before, its 80 ms were lost on top of the first late bundle of the server that was back: 226 ms for a paused server near capacity, and now 151.

## What each part gains

The scenario, simulated. Each entry is the longest gap on a clean link in ms, the worst clean listener's concealed ms, and the standbys' share. The limits are 250, 350 and 3%.

| Code | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 0.5.0 | at least 270, 259, 11.0% | 383, 328, 7.7% | not run |
| [Threads help each other](helping-a-stalled-thread.md) | 259 on any link, 14% | 276 on any link, 7% | not run |
| And weights and patience | 227, 390, 2.4% | 218, 332, 2.3% | 230, 466, 0.7% |

| Seeds that nothing was tuned to | 11 | 12 | 13 |
|---|---|---|---|
| 0.5.0 | 305, 286, 5.3% | 343, 137, 4.9% | 453, 462, 7.9% |
| Everything | 163, 172, 0.3% | 181, 126, 0.5% | **325, 364**, 2.5% |

Seed 13 gave **257, 390 and 4.2%** after one further small change, which shows how little one run means. All of these were measured before slow links were thinned by listener.

With slow links thinned by listener too, seed 1 gave **283**, 280 and **3.3%**, seed 11 gave 209, 211 and 0.5%, and seed 12 gave 158, 157 and 0.5%. Seeds [103 and 104](helping-a-stalled-thread.md) miss as well.
So the targets hold on about half of the seeds, and the scenario's test is a known issue.

The scenario first had `gap_ms = 250`. That key counts phones too, whose gaps are 240 to 320 ms with no stolen time at all, and the target is for clean links.
So it has `settled_gap_ms = 250` and `gap_ms = 500`, which is looser for phones and for a clean link's first 2 s. The figures here are of all clean links, as in the detail `gap_ms_on_clean_links`.

The parts alone were tried on 12 servers for 46 s, one run each, so small differences mean nothing:

| Change | Machines | Before | After |
|---|---|---|---|
| Weights alone, in their first form | 5.1 and 3 cores stolen on two of six | 348, 357, 5.5% | 310, 192, 3.1% |
| Weights alone, with moves from 40 ms | Middling: 0.5 to 2.4 stolen | 296, 225, 3.2% | 253, 237, 3.7%, with patience too. 1,221 moved for nothing |
| Patience from the third worst slot, and capped by the bundle alone | Middling | 252, 242, 2.9% | 174, 199, 1.1% |
| The feed that is not dead | Middling | 200, 222, 1.6%; 2,502 requests for cover; the worst listener missed 0.6% | 207, 145, 0.7%; 406; none |

On real processes, with threads stopped by ptrace: five servers of one thread and 3,000 clean listeners on seven cores of a busy machine, for 40 s, with the trace's hosts 74, 10, 21, 13 and 3 and the loss of a server.
That is an eighth of the final's load on each server. Both builds have threads that help each other.

| Seed | Before | After |
|---|---|---|
| 21 | 401, 569, 8.8% | 230, 162, 2.2% |
| 22 | 285, 203, 7.6% | Void: the simulated clients fell 4.6 s behind, with gaps of 7.7 s. The machine was overloaded, but the cause was not proved |

## What failed

- **A shorter overlap after an absence** (45 ms, or a quarter of the absence more) saved a tenth to a fifth of the standbys' frames. But a server that is back is still catching up: a pause near capacity cost 284 ms in place of 226. Dropped.
- **Asking for cover as soon as a shard is 80 ms behind** hardly ever fired: 3 steps in a run. Nearly all absences were the hub's, and by one or two calls.
- **Capping patience by the whole hold** counted the shards' delay twice, so it fell to 0 just when it was needed, and the share rose to 6.4%.
- **Patience on a server of WHEP players** kept their standby from ever taking over, in a test that pauses it a hundred times. They have no other help, so such a server asks for none.
- **Five bad seconds of sixty** found a host that turned slow only after 5 s, and its first 10 s are what costs. Quarter seconds find it in 2.
- **A weight that fell at once** sent 91 of 120 listeners away when all servers turned slow, since one of them noticed first.
- **Counting all of a gray spell as late** emptied a server after one stall of every link, because a spell lasts 3 s beyond its cause.

## What stands in the way

- Seeds 1 and 13 miss, and both have two or more machines with about 3 cores stolen or worse. Seed 13 is the clearer case. Two of its ten machines had 3.9 and 4.7 cores stolen. Its gap of 325 ms came 1 s after the loss of a server, to one of that server's listeners, and was not traced.
- A machine that turns very slow has 2 s to be noticed, 1.5 s for its weight to halve, and up to 8 s to empty. Its standbys send up to a tenth of the cell's frames meanwhile, so a short run with many such machines can pass 3%.
- Browsers on WHEP follow offers and standbys, but are not moved.

## The hub's fixed cost

The standby lists were rebuilt 50 times a second, and each ping copied them up to ten times. They are now rebuilt on a change, and a ping copies nothing. The gain was not measured alone: [the profile](less-for-each-frame.md) has it together with other savings.
Peers' reports stay at five a second, since they took 0.2% of a core. They are only a fifth of what voice servers send each other: the rest are the pings of two links for each pair, which are the next thing to cut.
