# A slow link gets less

## The problem

At full size, listeners on overloaded hosts were sent twice their usual datagrams, and heard nothing for a minute. The simulation shows the same with no slow machine.
A third of 300 listeners share a link with 30% to spare, which dips to 70% of their need for 2 s. They never recover. Late audio makes each ask for cover, repairs and copies, and that fills the link for good.

The server's only defence was [one decision for all](a-full-network.md#how-the-server-decides), by a panel of 24. It ignored a minority. For a majority it thinned everybody, so good listeners lost 80% of their frames.

## The design

Released apps cannot be changed, so everything is decided at the servers, from what those apps already send.

- **Every listener reports.** Each is asked for news of its queue, which only the panel was. One whose link jitters uses up an allowance, and is asked no more. A sample of 32 is always asked.
- **`Downlink` is one listener's congestion control.** A link is slow if its queue keeps growing, or if frames expire in it. The growth gives what the link carries. Less is sent while a queue stands, and more is tried in calm rounds.
- **`Thinning` sends it one datagram for six frames**, with the newest one to six of them, marked busy. Such listeners fall into waves of their own, at six phases. A lot rounds each one's share, so that a crowd's total changes smoothly.
- **`LinkBudget` counts what is sent beyond the one stream**, at the server and at the standby. A slow link gets no repairs and no copies, and few pongs. A session that owes too much is thinned.
- **The standby gets no reports, so it goes by whether its cover helps.** An app renews a cover every 333 ms only while that is better than its server. Any other pattern of requests means that it is late from both.
- **`Links` counts all of this** for what concerns the whole server. It is gray if most of the sample are queued. It is full only if 31 in 32 are strained, since a few good listeners prove that the trouble is further on.

`Panel`, `Stalls` and the network half of `Pace` are gone. `Pace` sheds only for CPU, and only if the cell has no healthy seats.
`PacketBudget` sets the least bundle from the listeners that a server would have after a neighbour's loss.

## What it gains

Simulated, on seeds 101 to 103, which were not tuned to. Each cell has the least and the most of the three. A hundred of 300 listeners on four servers share the link. The bundle is three frames, and the dip is to 70% for 2 s, unless the row says otherwise.
The middle column is the released SDK against the new servers. These were taken before the last changes, which concern newcomers and longer ways.

| Case | Measure | Before | Released apps | New SDK |
|---|---|---|---|---|
| Queue of 200 ms | Longest over 1.25 times the usual bytes | 12 s, the whole run | 0 to 0.25 s | 0 |
| | Played over 12 s | 58 to 59% | 89 to 91% | 88 to 91% |
| Queue of 1 s | Longest over 1.25 | 11 to 12 s | 0 to 0.25 s | 0 |
| | Played over 12 s | 3 to 5% | 87 to 91% | 87 to 92% |
| | Worst gap | never ends | 158 to 247 ms | 166 to 210 ms |
| The same at one frame a datagram | Played | 5% | 95% | 99% |
| Stays at 70%, queue of 200 ms | Played | 39 to 40% | 67 to 69% | 67 to 69% |
| Stays at 70%, queue of 1 s | Played | 3 to 5% | 66 to 69% | 66 to 70% |
| Dips to 10%, queue of 1 s | 99% hear again after | never | 1.5 to 1.6 s | 1.4 to 1.5 s |
| | Longest over 1.25 | 12 s | 1.25 s | 1 to 1.25 s |
| 160 of 176 at 45%, on two servers | Frames that the worst good listener missed, of 600 | 465 to 497 | 0 | 0 |

The shares played are means. At 70%, the worst listener played 25 to 49%.
The last build, with released apps on seeds 201 to 203, played 90 to 92% through the dip and 68 to 69% at a lasting 70%. It was never over 1.25 times, and the others missed nothing.

`network-overload`, where the servers' own link is full, delivered 75 to 76% on six seeds, against a limit of 59, with gaps of 377 to 430 ms.
On real processes, `stadium.toml` with 300 listeners passed: 71% were played in the dips, the links were never offered over 1.25 times, and the others missed nothing. That was one run on a shared machine, with the new SDK. Forty random schedules with a shared link passed.

## What it costs a lone phone

Released apps, on seeds 101 and 102. Each cell has the share played over 12 s. A third of the server's listeners have such a link, each of its own.

| The link | Before | After |
|---|---|---|
| 30 ms of jitter, 1% loss | 99.6 to 99.7% | 99.7% |
| 60 ms of jitter, 4% in bursts, 120 ms away | 99.5 to 99.7% | 99.6 to 99.7% |
| 10% in bursts, or 20% and 100 ms away | 99.9 to 100% | 100% |
| 30% in bursts | 99.4 to 99.6% | 95 to 96% |
| Gets 100 ms longer, with 40 ms of jitter and 3% loss | 97% | 91 to 97%, and 51% for the worst phone |

The last two are worse. At 30%, the repairs look like those of a full link. When a server went mute to lossy phones, their worst gap was 429 to 552 ms on six seeds, against 440 to 659 before. Two other seeds gave 609 and 650, against 442 and 465.

## What each part gains

These were measured on the way, on one seed each, so they are rough.

| Without | Then |
|---|---|
| The standby's budget | After a dip to 10% or 40% behind a deep queue, nobody recovers: 1% and 8% are played, against 64% and 57% |
| Forgiving a renewed cover | The worst lossy phone whose server went mute played 81 to 85%, against 89 to 92%, and 89 to 93% before |
| A share that is continuous, and shrinks with the queue | Whole steps every 500 ms played 59% at 70%. Behind 200 ms they lost the queue, and played 53% |
| Promising a slow crowd over 400 ms, which stops apps from asking for help | On the worst of four seeds the first burst tipped the link over: 11% played in 4 s, against 45% |
| Slow listeners following the sample once the server's own link is full | On a link that limits datagrams both ways, their news alone kept the queue up: 50% played, against over 97% |
| The standbys noticing that their cover is in vain | A server whose listeners were all in the stadium stayed gray, and doubled its traffic for good |

## What failed, and wrong guesses

- **We expected a threshold on the queue to do.** A phone whose way gets longer would be thinned for half a minute, for nothing. Growth is what shows a full link. Even so, jitter and the doubling that apps apply under loss look like growth, and `bad-links` failed 3 of 3 seeds until each link's jitter was learned, and forgotten only while it is being asked for news.
- **The long promise for every slow listener** kept a lone one from its standby when only the way from its own server was slow: gaps of 640 to 1,820 ms in `SettlingTest`. It now takes a crowd.
- **Coarser news from the SDK**, at each half again, saved pings, and found the queue a datagram later. One seed in four then collapsed. The SDK keeps its steps, and only stops repeating news into the queue.
- **Probing the standby's way** with a survey was weighed and not built. Behind a deep queue the answer takes as long as the budget does, and a lost probe looks like a late one.
- **Pongs were a fifth of the first surge.** News of a rising queue now gets none.
- **Moving a listener into a running wave** sent it up to five frames twice, just as its link filled. It now starts a wave, unless one is at its very frame.
- **A burst of news leaves half a second without pings,** which the check for departed crowds took for a departure. Its challenges then filled the link.
- **A crowd's own joins fill a link for 2 s.** Thinning for that left 96% played 5 s later, and refusing joins for it shuts the door on the crowd. Newcomers are not thinned, and only make the server bundle, and only if they are rejoining: otherwise a crowd with jitter does so too, and `bad-links` fails. Asking none of them for news left the server blind for 5 s, and cost `network-overload` a gap of 604 ms.
- **An app whose round trip is slow reports 330 ms,** even if only its way up is queued. Taking that for a queue made a server full for nothing, so it counts only in a slow crowd or a rejoin.

## What is still missed

- **A link that all but fails, or drops with no queue,** is over 1.25 times for 1.25 to 2.5 s. For the first half second it looks like a dead server, and each standby and spare has a budget of its own.
- **A stadium that is most of one server and little of the others** makes that server gray first. At a lasting 70% behind a deep queue, that cost 1.75 s over the bound, and a gap of 4.6 s.
- **A phone whose way gets 100 ms longer, with jitter and loss,** can be thinned by mistake for several seconds. One report cannot say whether it is a queue or a doubled one.
- **A link that limits datagrams in both directions, for a minority,** still collapses until it heals, as it did before. Thinning saves no datagrams, and the news adds some.
- **The SDK's `Jam` and `Ration` remain.** They hold back what a listener sends, which no server can do for it.
