# Making a leak show in two hours

A leak is a slope, and the relay has several memories that rise for hours by design before they reach their bounds. The soak has to tell the two apart.

## What was tried

| Run | What happened |
|---|---|
| Nine nodes on two cores, 50 visits and 43 writes a second, on a timer | The cores were full from the start. The API client's retries multiplied the load: 3,198 of 5,671 calls went unanswered, and 425 of 2,316 visitors heard anything. Stopped after two minutes |
| Seven nodes, 20 visits a second, each cheap room waiting for the last | About 82% of the two cores, and every visitor heard. But at 19 writes a second the registry's 200,000 remembered writes would have taken three hours to fill. Stopped |
| The same, after 200,000 writes made as fast as they go (under three minutes) | The registry's live heap starts near 100 MiB, against 24 empty, and has no slope left to hide a leak in. This is `drill soak` |

The writes were first sent 128 at a time from the start. On three cores that worked. On one it collapsed to 5 writes a second: calls timed out during their TLS handshakes, and
`ApiClient` answered with more connections. Opening them gradually gave 45 a second there, which is still too few to be of use.

Three more choices follow from the same worry. No name is used twice, so whatever is kept by name grows. Only two nodes are ever killed, since a restart wipes the evidence;
the other five must clean up after them. And the heap is read after a full collection, by the node itself, because the used heap of `/metrics` swings by more than a leak would add.

## The directory's slope

A directory's node did rise, by about 1 MiB a minute, which is some 1,200 bytes a join. I took it for a leak. Two class histograms of one node, 40 minutes apart, account for it:

| What | First | Second | Bound |
|---|---|---|---|
| Presence events, each with its name, about 100 bytes | 50,942 | 124,888 | 262,144 |
| Ratis's cached log entries, about 400 bytes each | 43,311 | 52,114 | those of the open 4 MiB segment and two closed ones |

No other class of ours gained 300 objects. Ratis keeps every entry of the open segment in the heap, where a small entry takes several times its size on disk. So the heap is a sawtooth: this node fell from 59 to 39 MiB in its 36th minute.
The presence ring takes more than two hours to fill at this pace, and filling it first would take 131,072 joins in each cell. So the first two-hour run could not show a directory level off:
its heap went from 39 to 60 MiB between the first and the last half hour. Bounded or not, that is a lot of memory for what it holds, and a leak could hide behind it.

| Buffer | Not taken | Now |
|---|---|---|
| Presence | Dropping events by age would be flat in minutes, but the API promises a cell's last 262,144. A ring allocated whole would be flat by being at its largest from the start, and names have no fixed size | Blocks of 256 events, packed as on the wire, each with the list of its rooms. It still grows until it is full, by little more than the bytes of the names and generations |
| Ratis's cache | Snapshots do not help: one is taken each minute already, and the open file stays cached whatever is purged | Files of 512 KiB where they were 4 MiB. Snapshots follow the same 8 MiB of log |

Smaller files mean more syncs in a stampede, so `bench directory` ran three times with each size, in turn, on 24 cores. Commits a second:

| Files | Into an empty directory | Rejoin | Rejoin, leader killed |
|---|---|---|---|
| 4 MiB | 86,000-91,000 | 70,000-79,000 | 71,000-81,000 |
| 512 KiB | 86,000-93,000 | 74,000-84,000 | 65,000-78,000 |

The ranges overlap, so three runs show no difference. A registry with a log file of 1.4 MB opened whole under the new size, and the reverse worked too.

## The registry's threads

In the first run one member went from 38 threads to 55, level with another that had 56 throughout. The threads' names show a leader's extra ones: Ratis's fixed pool of eight timers, its appenders, and
the webhooks' HTTP client. A member that is elected steps up once, which is the likely story; that run did not record who led.

The live heap also rose and fell every four minutes, by up to 12 MiB on the registry. That is the period at which the serial collector compacts fully; in between it leaves some dead objects in place and counts them.
The soak now turns that off. The run in docs/performance.md was made before, and its medians include them.

## Who heard nothing

The first run counted 1.2% of WebSocket and 0.3% of WHEP visits as unheard, and kept nothing about them, so those stay untraced. Each such visit now leaves its story. The second run's first half hour had seven in 5,161, of two kinds:

- Three dialled the node that had just been killed, within 1.2 s of the kill.
- Four were told to go to another server, by a 307 or by `overloaded` with an address. Three of these came in the second in which the soak forces a full collection on each node, and a server that has
  just stalled turns newcomers away on purpose. The fourth stall has no known cause; eight processes shared three cores.

Neither is a fault of the relay, and a real client follows the address or tries the next. The soak's visitors still do not, since a retry would hide a new kind of failure.

## What it does not show

The ten regular listeners play about 95% of 50 frames a second. The floor passes every 8 s from a speaker who keeps talking, and each such barrier is about 400 ms of quiet.

The soak uses the collector and the 256 MiB heap of `stagecast up`, not the ZGC of an installed node, and its directories have one member each. It says nothing of either.
