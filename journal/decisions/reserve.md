# A standby is a reservation

A standby was drawn at random, by free seats, and kept until it died. That failed in three ways.

| Case, simulated | Why | Worst gap before | After |
|---|---|---|---|
| `standbys-piled-up` | While one server of three was down, everybody stood by on the only other, and stayed there | 802 ms | 321 ms |
| `standbys-after-deploy` | The same, once for each restart | 532 ms | 216 ms |
| `sold-out-loses-one` | A takeover past 150% of the seats closed the seat, and a random half is often more than half | evicted for good | 70 ms |

"After" is the worst of 12 seeds with the listener still asking for its own cover, so what is left is the round trip: 180, 110 and 10 ms.
On real processes a sold-out cell of 300 lost a server with nobody evicted, against 24 before. Both runs were void for their timings, on a crowded host.

## Counting, not drawing

| Option | Evenness | Why not |
|---|---|---|
| Draw at random, and draw again now and then | 50 ± 5 of 100 | It bounds nothing, and costs handshakes for ever |
| A rendezvous hash of the listener over the live servers | the same | It needs no state, but bounds nothing either, and moves a room's standbys each time that the room widens |
| **Each server counts what it has on each other, and takes the least used** | ± 1 as dealt | |

Only the last was built. It needs no agreement: if every server deals its own listeners evenly over the other machines, the sum is even for any machine that is lost.
The counts ride on the load reports, so each server also knows what it would inherit.

A listener's ping says which standby it has, and that is believed. A name that the server gives out is only counted ahead of time. So a lost message, or a client that
ignores the advice, is put right by the next ping, with no timer. Evening out happens on pings too, and so costs no pass over the seats and no extra datagram.

## The reserve has to be emptied again

Even standbys are not enough. A rolling deploy of a sold-out cell of three leaves 187, 112 and 0% of the seats by arithmetic, and newcomers then fill the empty server.
So a server above its seats sends listeners to standbys that have free ones, and those seats are kept from newcomers meanwhile. Each ping moves its listener with a chance that would
fill the standby once if the whole cell pinged. That converges with no state and no overshoot to speak of. The price is that listeners whom no fault touched may change server, though they hear nothing of it.

## Wrong guesses

- **One pace for every server.** We first named 2,000 standbys a second whatever the load, and let an overfull server shed at any time. Six tests near capacity failed, one with a gap of 878 ms against 200.
  A busy server now does neither, and names standbys only as pings come, which spreads them over 3 s with no constant of its own.
- **Forgetting a lost standby at once.** In a cell of two, the listener's next ping named the restarted server, and was believed although its session was gone: a gap of 551 ms.

## Refusing only when full

| Seen | Cause | Change |
|---|---|---|
| A rush of 1,200 filled 60% of 40 servers of 20 seats in 4 s; now 100% | A room's width came from its listeners alone, and fewer than 32 on a server went unreported | A room takes servers until it has seats to double in, and a server reports each room that has 1% of it. Only the two together were measured |
| `OVERLOADED` in a cluster a quarter full | A server that woke from a pause was offered while it still refused everybody, to read its socket | It skips one report |
| `UNAVAILABLE` for a room that had just opened | An ended room has no feed, so servers that carried only that one said that they had none | Ended rooms do not count |

A server with a line at its door used to claim 200 free seats, and one with a full network 20. It now offers what it has just shown that it can take. On real machines that [herded a stampede](../measurements/the-final-at-full-size.md).
`Intake` stays as it was: [its damping](a-flood-of-joins.md) was found on real processes, and a simpler rule had already lost there.

## The exact rules in 0.4.0

Each server spreads its listeners' standbys over the servers of the other machines, in proportion to their seats. It uses its own machine only if no other is serving.
A small room keeps its standbys together, on one server for every 64 listeners, taken in an order that is fixed for the room. A server is skipped if it already stands by for its share of this server's seats.

| When | What happens |
|---|---|
| A standby is used or lost | The listener's server names another at once. If it is busy, it waits for the listener's next ping, about 3 s at most. |
| A server comes back, or is added | Standbys move to it, at 2,000 a second in a cell, until the shares are right to within an eighth. A listener keeps its old standby until the new one has answered. A WHEP player's standby never moves. |
| A server has more listeners than seats | Its native listeners move to their standbys, without losing a frame, as far as those have free seats. Newcomers get only the seats that are left over. |
| A server's core would be over 87% busy, at its usual bundle size, with the listeners that it might inherit | Its native listeners move in the same way to standbys with CPU to spare, until those are about as full as it is. |
