# A far registry gathers for as long as its distance allows

## The problem

At 65 µs a datagram, which is what the leader paid in [the night](../measurements/the-night-on-0.6.0.md), it finished 1,580 of 1,970 hand-offs a second across four regions.
I expected copies of calls and refusals to be the load. Counting the leader's datagrams by topic showed that calls were 3% of them.

| Datagrams a second, in and out, at about 1,800 hand-offs a second and no cost | Before | After |
|---|---|---|
| The catalog's entries, and word of its version | 9,800 | 3,500 |
| Probes, promises and countdowns | 6,100 | 3,400 |
| Checkpoints | 4,700 | 1,100 |
| Voters' progress | 2,400 | 1,000 |
| Calls from the other members | 780 | 260 |
| Pings, leases and the census | 2,200 | 2,200 |
| All, where 15,400 fill the thread at 65 µs | 26,000 | 11,400 |

Each stream gathered for 5 to 10 ms, or not at all. That suits a hand-off of 30 ms, and this one takes 1,100.

## The changes, and what each gains

All figures are from the simulation, one run each: the night's cells, brokers and distances, calls at a steady rate, measured from 4 to 9 s. `FarRegistryTest` keeps that cluster, at 65 µs and 2,000 a second.

1. **A busy stream gathers for a sixth of the round trip to the registry,** up to 25 ms, and checkpoints for twice that. A quiet one leaves at once, and nothing changes within one region.
2. **While the catalog changes fast, a far region takes it from its own member.** It is only a preference, like the rest of the tree. It was [turned down once](registry-traffic.md) because a member hears of a commit late, but a busy log tells it within 8 ms.
3. **A copy of a call that has just been applied is dropped.** Each went into the log as a second command.
4. **The two floors of 32 grow with the distance,** to about 128 here.

| | Datagrams a second at no cost | Finished at 65 µs, of 2,000 | Of 4,000 | At 130 µs, of 2,000 |
|---|---|---|---|---|
| None of them | 25,700 | 1,775 | 1,476 | 249 |
| **All** | **11,200** | **2,000** | **4,000** | **435** |
| All but 1 | 19,900 | 1,714 | | |
| All but 2 | 17,400 | 2,000 | 4,000 | 352 |
| All but 3 | | 2,000 | | |
| All but 4 | | | 4,000 | 401 |

The first is the gain. It costs a hand-off 25 ms, 1,149 for 1,124, and a main room pays that too. The leader is 71% busy at 2,000 a second and 87% at 4,000.
The second adds nothing to the peak, since followers already left a leader that was late. It keeps the leader from getting late in the first place.
The third saves no datagram, but keeps 1,500 commands a second out of the log, which every member would store and apply.

I wanted a rule with no floor, and built none. If the limit may only halve in a second, a real overload is shed too slowly, and if it follows the calls that were taken, one stall within a region takes it to 1. Neither was run.

## The client sent every far hand-off twice

The simulation does not use `ApiClient`, and so missed this. The client sent a copy to the next member after 0.7 s, and a hand-off here takes 1.1. It also took every such answer for slow, and then widened its window of 8 calls by one for each whole window.
Now a member that has finished another call in the last 0.7 s gets up to 2 s, and an answer within 2 s widens the window. A dead member is passed as soon as before. The price is that a client stays with a member that is slow by under 2 s.
A client with few calls still sends the copy. The pause after `overloaded` is now 1 to 1.5 s, and the drill's hosts begin at different members. None of this was measured at size.

## What stands in the way

**There is a cliff between 65 and 130 µs.** A gathered stream costs about the same whatever it carries, so a leader that is too slow for 10,000 datagrams a second gains little by refusing calls. Streams should gather for longer while the leader says that it is behind.
A barrier also repeats its question every 25 ms, eight times before a far answer can come. That is most of its bytes, but the answers also move the holder's deadline on, so I left it.
A refusal still costs the HTTP threads 0.3 ms.
