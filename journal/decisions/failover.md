# Who notices that a voice server is gone

This is the design of 0.1.0. [The roll call](roll-call.md) has replaced it.

The goal is a gap of 100 ms on a 20 ms link, also for a server that is deaf, mute or stalling. We built three ways.
Simulation, one seed, 6 listeners, 2 servers; `Comparisons` at e873d35.

| Way | Datagrams a second | Killed, 20 ms link | Killed, 200 ms link | Mute to its listeners |
|---|---|---|---|---|
| **The listener asks its standby** | 50 | 80 ms | 350 ms, 7 frames lost | the same as killed |
| The standby starts unasked, after 45 ms without its peer's heartbeat | 50 | 77 ms | 60 ms | never recovers |
| Two live feeds | 100 | none | none | none |

Two feeds are perfect and double the bill. The standby's own takeover wins on far links, because no request has to
travel, but it sees only what servers see, and needs 50 heartbeats a second between every pair. Only the listener knows
whether it hears. Adding the second way to the first would cut the far gap, and is not built for native listeners.

## What makes it work

- **Every datagram promises the next.** A beacon keeps the promise when no frame does, so one missing frame is evidence.
- **In a silence, the standby sends the first word too.** Beacons can then slow to 5 a second. Without that, the 100 ms
  would need about 30.
- **Cover before takeover.** Asking for cover moves no seat, so it can be done on a hunch. The seat follows after 500 ms.
- **The server watches the standbys** for all its listeners, so that each pings only every 3 s.

## What we got wrong

- The allowance for lag grew with the server's round trip, so a server slowed by 150 ms excused itself: a 210 ms gap.
- A standby that had just subscribed made its listener wait for frames that it never had: 389 ms.
- A paused server read old renewals on waking, and sent to a departed listener for 11 s.
- When all cells lost the feed and got it back, joins that had been waiting in other cells went through and moved
  everybody. They now wait 800 ms after an outage, in which the listener calls them off.
- Asking for help costs CPU and bandwidth: see [overload-at-the-last-hop.md](overload-at-the-last-hop.md).

## Tests that had been loosened

Each change was checked again at ced1b51, in the simulation.

- **Lopsided delay, 390 to 370 ms.** This hid a real price. Since the SDK stops at 380 ms, and must count the 5 ms uplink
  into a frame's age, a downlink of 370 ms plays everything and one of 375 ms or more plays nothing. The 390 ms case is
  back, but now expects silence.
- **Playout across hand-offs, 80 to 100 ms.** The reserve had grown from 20 to 60 ms, so 80 cannot be met. The delay is
  83.8 ms in the first turn and 84.3 ms in the twelfth. The limit is now 85 ms.
- **A far listener's server dies before it has a standby, 350 to 500 ms.** The limit rose when a lost request was added.
  Both cases now run: 335 ms against 350 without the loss, and 360 ms against 375 with it.
- **A 56-bit count** was left out on the belief that it is rejected. The brokers do drop it: see below. Tests now cover
  the SDK's refusal, and a count that passes 2^52.

## Open

Measured at ced1b51 in simulated drills of 390 listeners and six voice faults, one seed unless said:

- A server that loses 30% of its own traffic for 4 s still costs near listeners more than a dead one: 343 frames in all
  and a worst gap of 420 ms, where the other five faults lose none and stay under 81 ms. At 28320d2 it was 4,018 frames
  and 440 ms, because the server took itself for a saturated network, stopped repair and was not left. Before the limits
  on repair it was 8 frames and 160 ms. Asking the standby instead once cut the saturated network's share played from
  72% to 65%; with the turn to the standby of b5ea874 that share is 72%.
- On phone links with 5% loss in bursts of 3, 28320d2 had a gap of 822 ms two seconds after a deaf server. The same
  seed now gives 284 ms for that fault and 377 ms for the worst, and seeds 1 to 7 give worst gaps of 365 to 408 ms. We
  did not trace the 822 ms, so it is unseen, not proved gone.

And outside those drills:

- With 150 near listeners who stay 1 to 8 s and change address every 3 s, 99.97% is delivered, but the worst listener
  still plays only 54%: it missed 25 of the 54 frames of its stay. The worst gap is 544 ms, over the goal of 500.
  We have not found why.
- A speaker whose sequence is over 2^53 was told nothing. With a first count near 2^56, its application heard that it had
  the floor and both lanes, `send` returned all 250 frames as sent, and none was played. The only trace is the brokers'
  count of `malformed` drops. The SDK now refuses such a count by name.
