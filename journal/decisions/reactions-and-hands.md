# Reactions and raised hands

A million listeners tap at a goal, and up to a whole cell raises its hands. Neither may cost the audio or the joins anything, a total
must not fall or count twice when a node is lost, and a lowered hand must stay down although its client states it again. Only the chosen
designs were built. The others were rejected on paper, for the reasons given.

## Getting them to the server

Both end the ping that a listener sends every 3 s, which already reaches the hub, and is already repeated until it is answered. So the
shards sum nothing. A wait of 3 s feels dead in a room of ten, so the server states a wait of 2 ms for each listener, at least 250 ms.
That allows 500 early pings a second at most, and none from 1,500 listeners on.

A new request would have been malformed to an older server, which ignores the end of a ping. A report with the serial 0 holds the
report's place.

A batch goes to one server only. Sending it again after a failover would need the two servers to share what they have counted, for each
seat. So a failover loses at most one batch.

## Summing

| Option | Why not |
|---|---|
| Each hop adds up its subscribers, as for the count of listeners | A dead server's share goes with its lease, so totals fall |
| Each broker adds up differences, and a new one starts from the last total | The lanes cannot be merged without counting twice, and each move of a room loses a second or two. Every room that grows large moves in both lanes |
| The directory logs its cell's totals | The room's totals would then need the directory and the registry, and a removed cell's share needs another home |
| **A grow-only counter with a row for each run of a voice server** | Chosen |

Rows merge by their maximum, so repeats, two lanes and two brokers need no rule. Bridges keep nothing. A final has 240 rows of about
25 bytes. The registry saves changed rows, in one command a second for a room, which gives the backend a read that never falls, the
event, and a place from which a new broker gets the rows of dead servers. The room's own totals do not wait for it.

Each event takes the place of its room's last. Otherwise 2,000 rooms that react would push all other events out of the log in 50 s.

Rows are never folded together, so a room that outlives 16,384 runs of servers stops counting new ones. Folding needs proof that a source
is dead.

## Bounding a seat

A seat starts with nothing and earns five a second, so a new seat gains nothing. A batch that it cannot yet afford is not cut but left
unanswered, so an honest client need not guess the server's account.

One ticket can take a seat on each of a cell's 40 servers, and the directory ends the extra ones only after 10 s. So a seat that a ticket
took earns nothing for 12 s. That delays the reactions of those who have just failed over. A participant with a seat in each of six cells
still counts six times, since cells do not talk.

Names are the room's, fixed when it is made. In a token they would differ between listeners, need a place in tickets, and leave the table
unbounded. They are a catalog entry of their own, since a room's entry has no bytes to spare. A room without any gets five harmless ones,
so rooms from before the level work too.

## Hands

A hand is a field of the seat's report, so a new leader learns it with the seat, and it goes with the claim. The client numbers its
movements, so two servers' reports can come in any order. It is dated by its age at the client, not by its arrival: pings are spread over
3 s, which would shuffle the queue.

A lowering could be kept in the directory's log, but a listener whose cell dies would then bring its hand back in the next. It is a catalog
entry instead: "down if raised by this time". Every server checks it at each ping, and the registry filters what the cells reply. That
needs no message from a directory to a server, and lowering 200,000 hands is one entry. The entry for one hand goes after five minutes, so
a hand that no server has confirmed for one minute is down.

Left open:

- A modified client can state any time since its join. Signing the time would need a key that all cells trust, so a signature for each hand.
- A hand whose first answer never came is dated again by the next server, later by that ping's delay. A lowering within that delay of the
  raise can miss it.

## Measurements

All on four cores of a 32-core machine that was shared, at a load of about 170.

One voice server on one core, with 3,000 SDK listeners and three frames a datagram. All react five times at the same instant, twice, or
all move their hands. Windows of 6 s, in turns, in a patched `bench fanout`. Every frame arrived, and every listener ended at the exact total.

| Window | Cores | Datagrams in, a second | Longest gap, ms |
|---|---|---|---|
| Quiet | 0.445, 0.422, 0.422, 0.455 | 1,299 to 1,364 | 78, 72, 73, 77 |
| Reactions | **0.495**, 0.420, 0.427, 0.427 | **4,198**, 1,311 to 1,366 | **231**, 78, 72, 75 |
| Hands | 0.485, 0.455, 0.444, 0.453 | 1,398 to 1,441 | 77, 90, 75, 73 |

The first burst was the bad one. The thread that ran the listeners fell 403 ms behind, in code that had never run, and they then asked for
help. With the check of names warmed, two first bursts gave 143 and 85 ms, with that thread 120 and 50 ms behind. The server's share of that
was not separated. A server's warm-up now includes both features, whose gain was not measured.

`bench fanout --messages` gave −8.9, −6.6 and −2.5% for a burst, which is noise.

A directory of three real members with 200,000 seats on 40 rosters, in a patched `bench directory`. All hands move at one instant, where real
ones are spread over 3 s, while 100 joins are timed one by one. Eight rounds each.

| | Join's median, ms | Slowest join, ms | All on record, s |
|---|---|---|---|
| No hands | 15 to 19 | 26 to 73 | |
| Eight batches of hands unanswered for each server, as for take-ups | 16 to 19 | 166 to 283 | 2.1 to 3.1 |
| **Two** | 18 to 32 | 83 to 166, and 297 in the first round | 2.0 to 3.7 |

A hand costs the leader 6 to 9 µs. The rosters shared its four cores.

## What the fuzzer found

- A participant whose hand had two dates in two cells was listed twice. A page now keeps the later.
- The reads of hands were not behind the level, and asked older directories a question that they do not know.
