# A drill on many hosts with no conductor

The usual design has one controller that tells agents what to do. That is a remote shell on every host, it fails in the very partitions that we want to test,
and at 150 hosts its messages arrive at different times. So each host computes the whole drill from the same two texts and a seed, and plays its own part.
These were decisions by argument; we built only the design below.

**Picks.** "The busiest server" needs a view of the whole cluster. Hosts could poll each other just before a fault, but two of them could get different answers and kill
two servers, or none. Instead a pick uses only the seed, or a fact that the victim alone needs to know: a member knows that it leads, and a broker knows its rooms.
We give up `busiest`, which matters little when a large room loads every server alike. Two members can both believe that they lead, so the merge checks that each fault hit exactly one set of nodes.

**Clocks.** Wall clocks on rented machines agreed only within tens of milliseconds, which is the size of what we measure. Hosts therefore time round trips to one reference. We do not steer a
clock during the run, because round trips are at their worst under load; it is set once, read again at the end, and the difference is counted as error. The only bound that assumes nothing is half the round trip, and between regions that is
40 ms or more. It stays the default, and an operator who knows better must say so in the host list.

**Faults from outside.** A real partition is made by somebody else, seconds away from when they meant to. Trusting the plan would let a fault that never happened pass. The clock's questions, 20 a second, turned out to be
the evidence for free: the victim's record shows when they went unanswered. In the first trial, on seven loopback addresses, a host stopped for 2 s was reported out of reach from 15.5 s until 17.5 s.

**Power loss.** Killing a process keeps the page cache, so it would pass a log that never syncs. Each member's data is therefore an ext4 image, mounted in that process's own mount namespace. A copy of the image, taken while the process is stopped,
holds only what was synced; `DisksTest` shows an unsynced line vanish. It needs root, which no other fault does, but the kernel removes the mount with the process, so a drill that is killed leaves none behind.
