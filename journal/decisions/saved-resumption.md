# A resumption that an app can save

A restarted app had only its token and receipt, so it paid for a door, a key exchange and a signature check like any newcomer.

## What is saved

The ticket, the receipt, the addresses of the server, the standby and the spare, some doors of other cells, and how far the listener had played. The addresses are simply the first list that the listener's race dials, so resuming needs no path of its own.
A resumption is only a hint. Every doubt about it ends in a join by the token, since an app that had to handle "bad resumption" would sooner or later lock its user out.

## Playing nothing twice

The first plan was to restore the last played mark. That is not enough: an app saves once a minute, plays on, and is killed. A server whose feed lags by 200 ms then sends frames that were played after the save.
So the new listener also plays nothing that can have been captured before it began. That costs at most the path's latency, which runs beside the handshake's two round trips.

The mark and the brokers' epochs are kept all the same, for a deposed speaker or broker that is still sending. They apply only once a receipt has shown that the room is the same one, and not a new room with its name.
They are checked after the sequencer, and not restored into it, because the sequencer would take the time away for a hole and wait for it.

What remains: a speaker who was deposed after the last save is kept out by the servers' fences alone, as for any fresh join.

## Changing rooms

A change of room on one session would save one key exchange and one round trip. The new token's check and the directory's commit would remain, and seats, standbys and keys would all have to change room.
So a change of room is a goodbye and a new join, which takes only the addresses from the old resumption. `scenarios/after-show.toml` measures it.

With two servers of 5,000 listeners, all who moved heard within 0.63 s. With 40 servers, each a tenth of that size and six times as slow, it took 2.97 s.
A door widened a room by one server for every 64 who had asked that door, but 40 doors were doing the same, so the room's first servers got most of the crowd before any report could tell of it.
Counting each question as one at half of the doors, as was done for referred clients, gave 1.89 s. Counting it as one at every door gave 0.77 s.
The price is that a small room whose listeners come together through few doors is spread over more servers than it needs.

## What resuming gains

Seconds until all of 10,000 real listeners hear again, on six servers and an idle machine of 32 cores:

| | Plain | The directory's leader killed | Half of the servers replaced |
|---|---|---|---|
| `stampede.toml`, one run | 1.39 | 1.33 | 1.97 |
| `stampede-resumed.toml`, two runs | 0.47, 0.42 | 0.62, 0.58 | 1.54, 1.83 |

The first resumed run was void, since the drill's own listeners fell 239 ms behind.

## The token is saved too

A restored ticket gives receipts for the token that the first listener showed. An app that had fetched a new token therefore held receipts that did not stand in for it.
At its next change of cell it counted as a new device and ended a newer one, and if that token had expired it ended with `TOKEN_EXPIRED` in the middle of a show.

| Option | Why not |
|---|---|
| The hello names the new token's digest | A receipt vouches for its token unchecked, so it would vouch for a forged one |
| Join by the token whenever it differs | Most apps fetch a token at each start, and would lose the cheap join |
| The first renewal has the new token checked | The fault remains until then, and it costs a signature check |
| **Save the token, and go on with it** | Chosen |

The app's own token is shown, alone, once the saved one is refused. That also lets an app with an unchanged token into a new room of the same name, from which its old receipt had barred it.
