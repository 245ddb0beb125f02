# Seats that only looked free hid those that were

**Found by** the counters of [the runs at full size](../../measurements/cells-and-finals-of-0.6.0.md). After a region was lost, 30,000 to 80,000 listeners were without a seat until the run ended, though the cells had 80,000 more seats than listeners.
The directories refused 807,555 joins as `seat_lost` in that run, and 51,772 in the final, where a lost cell was heard again after 6 to 7.5 s.

**Cause.** This is from the code and the simulation, since those runs kept no traces. In a rush a full server offers the seats of listeners who have missed a ping, in case those are the ones who are joining. Such a join is let in only if the directory finds its earlier seat. A listener of another cell never has one, and its refusal left the offer standing.
Slow servers had free seats, but the doors name those only when no other offers any. So the displaced went round the full servers, at the price of a whole join each time.

**Fix.** A listener that has a receipt, or has been refused a seat, tells the door that it needs a free one. Servers report their free seats apart from the deserted ones.
Such a listener asks twice as often for its first 7 s, since the deserted seats come free in that time. Without that, the last of a second crowd in `FullCellTest` heard after 6.1 s, where the limit is 6.

`scenarios/last-seats.toml` plays it in the simulation.

| Seed | The last hears, s: before | After | `seat_lost`: before | After |
|---|---|---|---|---|
| 1 | 10.5 | 2.3 | 361 | 0 |
| 2 | 8.7 | 2.8 | 299 | 9 |
| 3 | 2.3 | 2.2 | 5 | 120 |

Seeds 2 and 3 also have [the other changes to a rush](../../decisions/a-rejoin-on-full-hosts.md).

**What is left.** Those who are queued for a free seat that goes to another still ask the directory, once. Released apps and browsers do not say what they need.

**Test.** `DesertedSeatsTest`. Its two crowds of 90 were refused 535 and 624 times, and now 123 and 143.
