# A frame's age, with the servers' wall clocks

This replaces the assumption in [age without clocks](age-without-clocks.md), that a question between regions takes a third of the round trip.

## The problems

- In `far-phones` no frame takes over 245 ms, yet the worst listener played 7%. A frame looked as old as the sum of the round trips, less 50 ms.
- The drill hid half of this: a speaker reached every broker in the same time. With the distance charged, the worst listener played 1.4% and all 77%, and the far lane arrived expired in two cells of three.
- Those 50 ms were credited even when the wall clocks were 5 s apart, so a lopsided link had frames played late.
- A broker that was stopped with its clocks woke with its lease, and its bridge obligingly corrected its bound on that clock.

## What each change gained

`far-phones` in the simulation. Each row adds to the one above.

| Change | Worst listener | Seeds that pass |
|---|---|---|
| None | 1.4% | 0 of 1 |
| Credit between servers by wall clocks, less an allowance of 20 ms | 1.6% | 0 of 12 |
| The speaker passes on a near door's time | 96.8% | 0 of 12 |
| (Aside: listeners ping again when frames are within 10 ms of expiry) | 98.4% | 0 of 12 |
| No allowance at the servers | 99.8% | 7 of 12 |
| Those pings | 99.8% | 29 of 50 |
| A feed starts on the shorter lane | 100% | 50 of 50 |

The credit alone gained nothing for the worst listener. Beside the far broker both lanes take equally long, and that broker's copy won the merge
while looking 110 ms older.

## Where the 20 ms for skew go

The first design took them off at the bridge, once for the whole path, so that a capture time stayed a true lower bound
([the patch](age-with-wall-clocks.patch)). With the SDK's own 20 ms that leaves 360, and the target needs more: 250 ms of delay, 100 for the listener's question, and that question's jitter.
So the two margins are now one. They are both needed in full only if the clocks are 20 ms apart, every link of the path is wholly lopsided, and the thread is
preempted at the hand-over. Browsers stop at 400 ms, so their frames are dated 20 ms earlier.

Our guess that the last 0.2% was the listener's loose first reading of the clock was wrong. Those were the first frames of a server
that had subscribed in mid-speech, begun on the longer lane, and held the shorter one back.

## A bound of 50 ms

A whole cell's clocks may be ahead on a route that takes 220 ms one way and none the other, which hides that. In `ClockFaultsTest`, a lead of 50 ms then has a frame played late. The test stops at the first, which was 400.3 ms old.
A lead of 5 s is noticed, and nothing is late.

With `WALL_SKEW_NS` at 50 ms, the first case passes too. But clients then stop at 350 ms, so in two other cases of a wrong clock a far phone played 128 and 129 frames of 250.
One case of `HandoffSilenceTest` also missed its limit by 5 ms. So the bound stays at 20 ms.

## The speaker's hop

| Option | Why not |
|---|---|
| Credit a third of its round trip | Tried before: behind a queue on the uplink, frames were played 420 ms old |
| Enter at a near broker, which relays | A new hop, and a machine that the lanes share or that needs its own failover |
| Pass on the near broker's time | Both brokers may be far, and the near one's death is when the far lane counts |
| **Pass on a near door's signed time** | Chosen. "It is at least this late" stays true, so it needs no session, and one signature serves all who ask within 3 ms |

The speaker believes the quickest door and not the latest time, or one far cell with a fast clock would decide for everybody.

## Checking the clocks

A round trip of 200 ms fits a skew of 100, so the link's own check is weak exactly where the credit is large. A host's near neighbours see
1 ms, so they vote, and the pong carries the result. A region that is wrong as a whole, behind a route that is lopsided to match, remains: every message then
arrives at the same readings as in a healthy cluster. Giving the credit up whenever the two directions seem to differ by 40 ms would not close that, and would silence far phones for a skew of 21 ms.

## The hidden pause

One option was to apply every better bound a second late, and to have the broker feed a new link only under a newer lease. Sending the lease's time with the frames
does both in one rule, keeps nothing at the broker, and lags by one renewal. A hand-off's deadline can be older than the lease, so frames that are cut short go by a bound that is a second older.

At first the history of bounds ended with the session. Two live copies of a bridge, which keep taking each other's link, then gave 3 s of silence. It now ends only when the broker restarts.

## On real processes

- A broker was stopped for 4 s, and a preloaded library hid that from its clocks. The last release played 65 fenced frames, and this design none.
- With regions 220 ms apart and phones at 190 ms, old and new listeners played 500 frames of 500, also through the near broker's death.
- With the last release's speaker they played 346. Its copies by the far lane look 110 ms older, and win the merge about a third of the time. A merge that prefers the better-dated copy [has since mended that](../bugs/listening/wrong-wall-clocks.md).

## The exact rules in 0.4.0

Every frame carries its capture time, on the monotonic clock of whoever sent it last. Each receiver regularly asks its
sender for that clock. The answer was read after the question left, so the receiver can work out the earliest moment
at which the frame can have been captured. That holds however the delay is split between the two directions, and it
counts the time that a frame spends in any queue.

The price is that a frame looks too old by the time that the question took. By this bound alone, each hop is charged
its whole round trip.

### Wall clocks shorten the long hops

Servers also tell each other their wall clocks, which measure how long the question took. That time is credited to the
frame, up to half of the round trip.

A speaker has no clock that can be trusted. So it [asks the nearest voice server for the time](../../docs/protocol-door.md#the-time-of-day), and passes that on to its
brokers. A broker in another region then charges it the round trip to that voice server, and only one way for the rest.
The speaker's own link is never credited, whatever time that server tells.

A frame therefore looks as old as its true delay, plus the way from the nearest voice server to the speaker, plus the way from the
listener to its server. The SDK plays it if that is under 380 ms. With a true delay of 250 ms and a listener's round
trip of 200 ms, this leaves about 50 ms for the speaker's round trip.

A speaker that does not pass the time on is charged its whole round trip to each broker. That is so for the SDK of 0.3.0, and for a
speaker whose UDP is blocked. Listeners on slow links then hear it only while one of its brokers is near it.

### When the two lanes disagree

A voice server sends its listeners one copy of each frame, which is usually the first to arrive. If one lane's copies look over 20 ms older on arrival
than the other's, and only because of how they were dated, the server waits for the other lane's. It waits 20 ms longer than that lane last needed, and never over 120 ms.
So one lane that has lost its credit costs listeners nothing while the other works.

A hypervisor can stop a machine and hide that from its clocks. A broker that wakes so believes that its [lease](../../docs/fencing.md#leases) is
still good. Its bridges know better, as long as they do not correct their bound on its clock. So a broker says with its frames when it
asked for its lease, and a bridge dates them only by answers from before that. Frames under the stale lease look as
old as the pause, and expire.

A bridge and a broker that meet for the first time therefore carry audio from the broker's next lease on, which takes up to 200 ms and a round trip.
