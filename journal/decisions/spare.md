# A second loss, and a standby that has failed unseen

With [the roll call](roll-call.md), 42 of 2,000 random schedules (`drill fuzz --failover`) still broke a limit on gaps that was not a new address's. Traces of single listeners showed two causes in nearly all:

- **No standby.** A far listener took 600 ms to claim its seat, a round trip to be told of a new standby, and two more to shake hands: 1.2 s, and longer if a datagram was lost. The next fault may come after 1 s.
- **A standby that was no use.** One that is mute shows it only to a ping, every 3 s. One with no listeners was not on the roll, so it was named although it was slow or cut off.

Either way the listener fell back on a door and a full handshake, which is three round trips after a wait, often with dead servers tried first.

All figures are simulated.

## Options

| Option | Steady cost | Why not |
|---|---|---|
| Two warm standbys | a third session (450 bytes) and its pings, about 5% of a listener's CPU at three frames; a third feed for each small room; a third handshake in a stampede | Too dear for a rare fault |
| Keep an offer from a third server fresh | two datagrams of 400 bytes every 10 s | Cheaper, but the next option costs no datagram |
| The cell tells a mute server by its listeners' requests | none | It sees nothing of a mute server without listeners, and a new standby still takes too long |
| **The server names a spare in each pong, with a voucher** | about 30 bytes and one HMAC in a pong | chosen |

Only the last was built; the costs of the others are estimates.

A voucher is the spare's cookie, made by the listener's server with a key that the spare sends in its load report. The ticket's hello then goes first, and audio comes after one round trip.
The key belongs to one process and one period, so replays are refused as before. A NAT that gives each server another port spoils it, so the hello is padded to a probe's length and is answered as one: two round trips, as before.
Every standby is dialled in this way, which also saves each join a probe, an offer and a certificate's check.

## What each change gains

The seeds are of `drill random --failover`. Each row is one seed's worst gap before and after, unless it says otherwise.

| Change | Before | After |
|---|---|---|
| The spare and its voucher, with empty servers on the roll (measured together) | 17 known failing seeds | 6 |
| The spare is kept after a false alarm, and waits for whichever server played last | seed 399: 641 ms; 1741: 940 | under 500 |
| On a steady link it plays at once, since the cell cannot see two mute servers | seed 1441: 690 ms | under 500 |
| On an unsteady link it is dialled a round trip sooner, and asked when it answers | seed 2676: 546 ms | under 500 |
| It is dialled in a jam too, once and with no audio asked for | seed 2721: 2,026 ms | under 2,000 |
| A standby that is about to take over is pinged, so a hello that a stall held up does not make its audio look old | seed 2049: 503 ms | under 500 |
| The bridges say who has restarted. Peers used to tell by their own sessions, which came later | seed 3476: 390 ms and 498 frames | under 130, none |
| When the spare takes over in a silence, the old standby is kept beside it | seed 3145: 1,191 ms | under 500 |
| A search waits for the spare. Both had dialled one server, which keeps one session | seed 3011: 1,007 ms | under 500 |
| It also waits for a spare that is yet to be dialled, and a server that is cut off does not take the spare away | seed 9563: 2,520 ms | under 500 |
| A standby's first lease is a whole one, so it outlasts an application that freezes as it is dialled | seed 10013: 1,507 ms | under 500 |
| A standby that plays names a spare too, since the dead server cannot replace one that was used | seed 20173: 867 ms | under 500 |
| A standby whose hello has long gone unanswered is dialled afresh, since an old hello dates its audio badly | seed 20446: 681 ms | under 500 |
| A pong without a spare leaves the last one in place | seed 21877: 1,040 ms | 510, and under 500 once only the standby may name one |
| A server whose subscription has run out says that it has no feed, and renews at once. The roll's calls had passed for the stream | seed 21866: 574 ms | under 500 |
| A second dead line to the same server is reported at once too | seed 25695: 2,374 ms | 292 |
| A server that is slow while another plays is no jam | seed 3099: 766 ms | under 500 |
| On a lossy link a beacon in speech does not put the spare off | seed 947: 579 ms | under 500 |
| A seat that changes waves keeps its bundle's deadline | seed 3290: 148 ms | under 130 |
| A server does not wait for a hole that its own outage made | seed 1444: 125 ms | under 80 |

Two plain bugs came out of the same traces. A server that woke in a silence sent beacons without end, for frames that had expired (seed 431). And a listener never left a server that had lost datagrams before it died, if its own link was lossy too.

## Fresh schedules

Each row is 2,000 seeds that had not been run before. Every gap that a row found was traced, and all but the last fixed, before the next.

| Commit | Seeds from | Over a limit on gaps | Worst of those | Over the standbys' 1% |
|---|---|---|---|---|
| 4a23490, before the spare | 1 | 78 | 3.8 s | 103 |
| 5041679 | 20,001 | 4 | 1,040 ms | 15 |
| c15153c | 30,001 | 1 | 543 ms | 4 |
| ee39c96 | 40,001 | 1 | 676 ms | 4 |

The last is seed 41010, in a cell of two. The other server had restarted, and the listener's uplink then lost every datagram for over 2 s, so its handshake was still unanswered when its own server died.
The hello that got through was old, which dated the audio as too late until a ping came back. There was no third server to be the spare. [That has been fixed since](../bugs/listening/old-hello-dates-a-standby.md).

One rule of the judge was relaxed on the way, after seeds 3893 and 5444 failed on it. A newcomer who never hears is no longer charged the time in its own link's bursts and stalls, as no other gap is.

## Cheaper false alarms

With no fault, standbys are to send under 1% of the audio. The 44 schedules without a fault among seeds 1 to 400, with the changes added in turn:

| Change | Mean share | Worst | Over 1% |
|---|---|---|---|
| Before | 1.25% | 4.3% | 23 |
| No repairs from a standby that is not playing; requests behind a stale one are stale too | 0.58% | 2.0% | 9 |
| No catch-up on an unsteady link | 0.55% | 2.0% | 9 |
| [The own server resumes after a new address](own-link.md) | 0.47% | 2.1% | 5 |
| A lost `Rest` is repeated, and one burst is no flaw of the server's | 0.28% | 1.2% | 2 |

Limiting any catch-up to a bundle and seven frames took the eight worst schedules from a mean of 1.4% to 0.9%, and the spare that plays at once gave about as much back.
What remains is mostly a link's first burst, before it is known to be unsteady. The runs last 15 s, so that weighs more than in a real show.

Far, lossy links that stall are where the spare costs most, since it must play at once there. In `phones-in-tunnels` it took the share from 2.8% to 7.3%. Telling it to rest as soon as another is heard, before it has answered, brought that to 4.5%.

Not built: a standby that ignores a lone request while its other wards of that server are content. It would remove nearly every false alarm in a large room. But a server that loses half its datagrams makes lone
requests too, and they would then wait past 500 ms. A promise comes before a share.

## Wrong guesses

- We expected the catch-up to be most of the waste. Repairs from standbys were over half.
- We first dropped the spare once it had been dialled. A false alarm then used it up, a second before it was needed.
- Not waiting for the outage's hole lost frames at first: the server's next frame overtook the standby's bundle, and nothing marked the hole as worth waiting for. A listener now waits for any hole while the other server plays.
- We first kept a restarted server off the roll for a second. A newcomer put it back sooner.
- Dialling a silent standby afresh at once raced its first hello, and the server kept the wrong one of the two (seed 31817, 543 ms).
- Advice was ignored while two servers played. The spare that came with it was not, and could be the standby itself, so a listener dialled its own new server and ended its seat.
