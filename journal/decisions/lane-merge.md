# Where to merge the lanes, and how long to hold

Two copies of each frame reach a cell. Something has to drop the second, and when the fast lane loses a frame, something
has to wait for the slow one. Otherwise the next frame moves the mark past it for good.

## Where

At the voice server. A bridge that merged would be one process on both lanes. Merging at the listener means sending it
both copies; the two-feeds row in [failover.md](failover.md) measures what that costs, 100 datagrams a second for 50. The
SDK runs the same `Sequencer` as a last gate, but holds only for loss on its own link: each datagram names the server's
previous frame, so a hole from upstream is neither waited for twice nor asked for by 5,000 listeners.

## How long

Simulation, 20 s, one seed, listeners 20 ms away. Lane A's bridge loses 5% each way. `Comparisons` at e873d35.

| Hold | Lane B 100 ms behind: played | Worst gap | Lane B dead: played | Worst gap |
|---|---|---|---|---|
| 0 | 91.6% | 60 ms | 91.6% | 60 ms |
| 40 ms | 91.6% | 100 ms | 91.6% | 100 ms |
| **120 ms** | 100% | 120 ms | 91.8% | 180 ms |
| 200 ms | 100% | 120 ms | 91.8% | 260 ms |

A hold shorter than the skew buys nothing and still costs its length. One longer than the skew costs only when both lanes
lose a frame. We hold 120 ms, and never past an age of 300 ms. The hold stays when the other lane is dead, since the
speaker may still resend.

## What we got wrong

Holding makes a server look slow. With one lossy lane, two servers hold at different moments, and listeners who compared
them moved. Now a server that keeps sending is left only if it has not once drawn level with the standby in 2 s.
