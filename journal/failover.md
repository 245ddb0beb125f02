# Who notices that a voice server is gone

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

## Open

Measured at 28320d2 in one simulated drill of 390 listeners and six voice faults:

- A server that loses 30% of its own traffic looks to itself like a saturated network, stops repair, and is not left. Its
  near listeners lost 4,018 frames in all, with a worst gap of 440 ms; before the limits on repair it was 8 frames and
  160 ms. Asking the standby instead cut the saturated network's share played from 72% to 65%, so we took that out.
- On phone links with 5% loss in bursts of 3, one listener had a gap of 822 ms two seconds after a deaf server. We have
  not found why. The other five faults stayed under 465 ms.
