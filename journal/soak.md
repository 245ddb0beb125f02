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
The presence ring takes more than two hours to fill at this pace, and filling it first would take 131,072 joins in each cell. So **two hours do not show a directory's heap level off**; they show that only these two bounded things grow.

The ten regular listeners play about 95% of 50 frames a second. The floor passes every 8 s from a speaker who keeps talking, and each such barrier is about 400 ms of quiet.

The soak uses the collector and the 256 MiB heap of `stagecast up`, not the ZGC of an installed node, and its directories have one member each. It says nothing of either.
