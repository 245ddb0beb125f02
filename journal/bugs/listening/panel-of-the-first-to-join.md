# A server's panel was whoever had joined first

**How it showed.** In [a full cell](../../measurements/full-cell-with-shards.md#what-was-the-relays), one slow listeners' host seemed to make servers thin everybody's audio.
In the simulation, the 20% who had joined first were put behind one full network. A server turned gray, left out 18,041 deliveries and sent 80 sound listeners away.

**Cause.** Vacancies on the panel went to whoever pinged first, and draws replaced those members only over 15 s.

**Fix.** Each seat gets a random lot, and places that no draw has filled go to the lowest lots. The panel is a fair sample once everybody has pinged, which is up to 4 s after a crowd has joined.

| Tried | Share played 5 to 7 s after a crowd rejoins through a full network | Frames missed by the worst listener when a server's link carries 20% for 300 ms |
|---|---|---|
| Before | 1.00 in 12 seeds | 0 in 12 seeds |
| A successor is drawn for every volunteer in each round | `JamTest` failed | `GrayServerTest` failed |
| Lots | under 0.97 in 6 of 12, down to 0.73 | 8 or 9 in all 12 |
| Lots, and loss alone counts as a full network only after a round | under 0.97 in 4 of 12 | 8 or 9 in 10 of 12 |
| Lots that count from a seat's second ping | under 0.97 in 4 of 8 | |
| **Lots that count after a second** | at least 0.99 in 10 | |
| **And the hole before a server's first busy datagram is waited for** | | 5 to 8 in 5 of 8 |
| **And the standby is asked for that hole** | | 0 in 10 |

We first took the two failing tests for luck, but they failed on many seeds, for different reasons.

- A newcomer has never seen its path without the queue, so it reports none. While a crowd joined, newcomers kept taking the places of members who knew better. The server shed less while the queue stood, met it again, and then waited 3 s before each lower step.
- The fair panel noticed a slow link about 100 ms sooner. So the server was already busy when its link recovered, and refused to send the frames that were still stuck. Listeners gave them up after 30 ms, although their standbys had them.
  Asking the standby about every hole of a busy server would add to a network that is full, so it is asked only in the first 100 ms.

**Tests.** `OneCarrierTest`, `PanelTest`, and the two above.

**What else it showed.** In seed 3 of the failover's schedules, a phone woke from a freeze, was told of a new standby, and at once hung up on it to dial a spare that was dead. A newly named standby now gets a round trip to answer, and that run's worst gap after a stall fell from 1,033 to 103 ms.

`network-overload` failed 2 of 50 seeds afterwards, with gaps of 568 and 851 ms. Earlier commits failed 0 to 2, with up to 599 ms, so the worst case may have grown.
In seed 11 both servers forgot the overrun after 12 s, and stepped down quickly while a queue of 20 ms stood. Remembering it for as long as the queue passes 30 ms left gaps of 577 and 720 ms, and was dropped.
A later search of seeds 1 to 200 found one such gap, of 841 ms in seed 190. `SharedLinkTest.aFullNetworkBehindADeepQueue…` plays that seed. It has passed since [the panel was replaced](../../decisions/a-slow-link-gets-less.md).
Which seeds show it shifts with other changes, so a pass of that test proves no fix: search again with `drill fuzz scenarios/failover/network-overload.toml --seeds 200`.
In seeds 120, 140, 153 and 159, from 28 to 41 newcomers got seats while the network was full, where the scenario allows none. That has not been traced, and has no test.
