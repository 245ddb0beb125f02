# A member's work grows with hand-offs, and not with the cluster

## The problem

With 52 brokers, 48 bridges and 2,400 hand-offs a second, a follower was sent 17,700 datagrams a second, and the leader sent 44,000.
Counting them by topic showed three products, of which we had known two:

| Datagrams a second | Were |
|---|---|
| 11,400 to each member | Bridges' reports. All 48 told of each version, though only 12 vote |
| 4,800 to each member | Brokers' checkpoints, which only the leader reads. It answered each to two brokers, in 9,600 more |
| 17,400 from the leader | The catalog's entries, to 52 brokers and 18 directories |

## The changes, and what each gains

All figures are from the simulation, one run each, in one region. Traffic is at 2,400 hand-offs a second. The peak is with 25 µs for each datagram, and 12,000 offered.
Each row adds to the one above.

| | To a follower | To the leader | From the leader | Peak a second | A call with no queue: small room, main room |
|---|---|---|---|---|---|
| Before | 17,700 | 29,200 | 44,000 | 3,011 | 16, 16 ms |
| Only voters bring news, and a room server merges reports for 20 ms | 7,500 | 17,500 | 39,300 | 4,045 | 38, 42 ms |
| Checkpoints go to the leader | 2,800 | 17,500 | 39,500 | 4,175 | 38, 42 ms |
| The tree | 2,800 | 17,600 | 28,800 | 4,216 | 38, 42 ms |
| **Merged for 10 ms and never for a main room; checkpoints' answers share datagrams** | 4,100 | 20,400 | 27,000 | 4,810 | 26, 18 ms |

**Merging.** I expected a cell's three room servers to send out of step, so that 20 ms each would cost 7. They fall into step, and a main room's grant took 42 ms for 16.
A report now leaves at once if it passes a version that changed a main room or a slot. A quiet cluster's reports never wait.
Each report keeps its voter's name and time, so to the barrier this is a slower link and no more, which the models allow already. A room server could always withhold or delay its cell's reports, and still speaks for no other cell.

**The tree.** Two brokers of each lane in a region take entries from the registry, and each broker feeds up to eight of the other lane. Brokers with a main slot stay outside it. No cell is in it, so none can delay a fence in another.
It is only a preference. Every broker still hears the version from all members, and asks another source when it is 20 ms late, so a parent that stops costs its children up to 70 ms and a round trip, once. It is tried again after 10 s.
The busiest broker sends 1,800 more datagrams a second.

The tree alone hardly moves the peak. I had missed that a saturated leader is late, so that brokers had already turned to the followers, which paid instead. It shows below the peak: at 2,000 a second a call took 48 ms for 81.

| Other options | Why not |
|---|---|
| Followers of the registry feed the brokers | They learn of a commit later than the leader, and a slow one would be on the way |
| Directories feed each other | They have no links to each other. They are 18 of the 24 that the leader still feeds, so this is next if cells grow |
| A root in a cell, such as a bridge | A bad cell could then hold up other cells' fences |

## What is left

At the peak the leader handles nine datagrams for each hand-off: probes, promises, countdowns and checkpoints, with both brokers. Those grow with hand-offs.
Pings, probes and leases still grow with brokers, at 27 datagrams a second each way for each.

`FiftyBrokersTest` offers three times the peak beside a follower that reads 670 datagrams a second. At 60 µs a datagram the peak was 1,385, it went on finishing 1,477, and the main room's slowest grant took 162 ms.
The old build kept its pace there too, at 1,048 of 1,040, but a grant of the main room took 6.7 s. So the simulation does not show the night's collapse from one slow member: it has no heap, and no cost for a census's lines. It collapses when every member is slow.
