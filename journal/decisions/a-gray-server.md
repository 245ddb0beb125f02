# One slow host among many

## The problem

`final-one-cell.toml` on 44 machines failed with its worst listener at 94.9% ([the run](../measurements/full-cell-with-shards.md)). We guessed that one slow host had thinned its audio while its trunks were 1.3 s late. The hosts' records bear out half of that.

- Three of the 20 voice hosts thinned, and not one: 990,000, 459,000 and 55,000 deliveries. They were 64 to 66% busy, where the others were 26 to 57%.
- The worst listener of 19 of the 20 listeners' hosts sat on one server of the first. Nobody left it: the survivors' takeovers were those of the three servers that were killed.
- The 1.3 s were on the way **to** that host, from 111 to 116 s, and cost only some 25,000 frames. Listeners answered the late pongs with up to eight times their usual requests.
- Most frames were lost in three spells of about two seconds, at 56, 85 and 121 s. Each came with a delay of 190 to 520 ms towards the server. The trunks towards the two listeners' hosts that we looked at were under 140 ms late then. The wait before a datagram is packed is not recorded.

So a hiccup that listeners would have ridden out became two seconds of thinning. `GrayServerTest` shows the same in the simulation.

## The options

| Option | Verdict |
|---|---|
| Listeners leave a server that says that it is busy | Not built. A listener cannot tell one slow server from a full cell, and [an earlier try](roll-call.md#wrong-guesses) had everybody ask for cover after any pause. It would not help older clients either |
| The server stays silent in the roll call | Not built. It would stop covering for others, lose its part as a standby after 200 ms, and lose its browsers for good after 2 s |
| **The server answers that it is gray** | Chosen. Standbys play unasked, by the path that a failover takes, and nothing changes for clients |

A server is gray while its audio is late, or it still sheds or refuses repairs, and most of its listeners have a standby that is not busy. It then sheds nothing for the network.
If its audio stays late for 400 ms, it asks each listener who pings to move. That stops by itself when the rest fit. If the standbys are busy too, it sheds as before.

## What it gains

Frames missed by the worst of 156 listeners on one of four servers, simulated, at three frames a datagram:

| The server's link | Before | After | Listeners who move |
|---|---|---|---|
| carries 70% for 8 s | 58 | 0 | 79 |
| carries 40% for 8 s | 38 | 0 | 156 |
| carries 10% for 8 s | 20 | 0 | 156 |
| carries 40% for 0.5 s | 49 | 0 | 91 |
| stalls five times for 150 ms | 8 | 0 | 0 |
| for 250 ms | 17 | 0 | 0 |

A server with a quarter of its CPU already lost its listeners without a missed frame, because it misses the roll call.

| Each further change | Without it | With it |
|---|---|---|
| A listener whose link loses nothing waits for the frames before a standby's first | 8 missed in stalls of 150 ms | 0 |
| On a link with jitter and no loss, the standby is asked after about 200 ms, and not 370 | 48 missed in five stalls of 330 ms | 0 |
| Shedding starts only if most of the panel says that the audio itself waits | 39 missed when every server's audio stalls for 80 ms and its requests for 200 | 0 with that seed, but see below |
| A report's own delay is forgotten after as long again | It stood until that listener's next ping, up to 3 s | not measured alone |

## What failed

- **A shared queue made servers gray in turn.** One that had shed for 3 s saw calm and said that it had time. `network-overload` failed 7 of 8 seeds, with standbys sending 26%. A server now stays busy while it sends less than usual for the network's sake.
- **Servers behind one queue notice it up to 100 ms apart.** The first turned gray, and the catch-up filled the queue: 10 of 32 seeds had gaps over 500 ms. A server now tells its peers at once when half the queue is there, and waits one round before it turns gray: 0 of 32.
- **Loss alone** made one of two servers gray, and 68 listeners moved for nothing. It no longer counts.
- **Going straight back to six frames** once a first queue has drained brought the queue back harder: the worst gap rose from 736 to 1,076 ms in a cell with 60% of its bandwidth. Dropped.
- Starting to shed later has a price. With 100 arrivals in the third second of an overload, 6 of 48 seeds had a gap over 500 ms, against 1 of 54 before. The trace showed servers shedding less while the queue already grew. They now wait while it grows past 30 ms: 1 of 48.
- **Waiting for the frames before an unchained one** also caught the first datagram of a server that had stopped shedding. Every listener asked for the frame that was left out, just as the server tried a lower step, and `network-overload` failed 5 of 50 seeds.
  We suspected four other changes first. A server that was busy is now excepted: 0 of 50, with a worst gap of 393 ms, against 418 before.
- **The same wait held the first frame after an outage** of the whole room for 300 ms, because the sequence had jumped. A jump is now excepted.

## What other seeds showed

- Slow pongs from one server had a listener ration its requests to a healthy standby too, and miss 5 to 10 frames. It now pings the standby, whose prompt answer ends the ration.
- A server that shed in a calm network could turn gray, although it was making room for its neighbour. Only a delay now makes a server gray.
- When every server's audio stalls for 80 ms and the reports of it are held up for 200, some seeds still thin. To a server that looks just like the start of an overload, and waiting longer costs gaps in a real one.
  The test had passed by luck. It is kept as a known issue. A second case stalls the audio for 55 ms, which is under the 60 that count as a queue, and fails without the rule.
- `network-overload` has failed 0, 2, 2 and 1 of 50 seeds at four commits since, with gaps of up to 599 ms. Before this work it failed none in one such run, so we may have made it slightly worse.

## Several slow servers

We looked for a cascade with 280 simulated listeners on four servers, one seed each. A slow link carries 40% of its server's datagrams behind a queue of 1 s, for 12 s.
Each entry is the worst listener's missed frames, and then the worst gap.

| Slow servers | With this entry's rules switched off in the servers | With them |
|---|---|---|
| Two | 34, 473 ms | 31, 340 ms |
| Two, with 100 seats a server | not run | 93, 900 ms |
| Three | 443, 8.2 s | 490, 8.2 s |
| One, and the other links have 20% to spare | 201, 3.6 s | the same: no server turned gray |
| Two, with such links and 100 seats a server | 453, 8.9 s | the same: no server turned gray |
| Each in turn for 1.5 s, with 100 seats a server | 233, 1.3 s | 196, 1.5 s |

Six seconds after the links recovered, nobody missed a frame, and the room's count was right. The long gaps were not traced.

## On real machines

The next run of `final-one-cell.toml` on 44 machines thinned nothing, and its worst listener got 99.49%. The hosts were others, so part of that may be theirs. It was [void](listeners-on-a-stolen-core.md) for another reason.
