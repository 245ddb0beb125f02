# A server that was cut from its directory was judged by its last heartbeat

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** One link was cut, from a voice server to its directory, and an RTP caster then went on air through that server. `cluster status` said `up` and `ON_AIR 0`, `remove-node` succeeded, and `drain --wait` said that nothing was left. Stopping the node then silenced the room.
With all of one cell's servers cut in that way, a drain of the only other cell was accepted, and its listeners had nowhere to go.

**Cause.** A directory keeps a server on record while a bridge hears it, and answered with its last heartbeat, however old. The registry believed any report that was there. `diagnose` did too.

**Fix.** The directory's reply says of each server whether it is heard, by the limit that already decides whether the cell's list is current. One that is not heard is no place to drain into, and is removed only once it is drained or its bridges miss it.
While it runs, it and its cell are `unknown`, and `drain --wait` waits for it. One that died with its bridges is now `down`, where it stayed `up`.

Distrusting the whole reply of a silent cell needs no new field, but one cut server would then keep its healthy neighbours from being drained into or removed. Leaving such a server out of the reply would lose its count of listeners, and a speaker who was on air before the cut.

**Cost.** One byte for each server in the reply to an operator's call. A drain of a cut server is still accepted, since a sick cell must stay drainable, and so is its removal after that: [the speaker is heard until the node is stopped](blind-member-removes-live-nodes.md). `--wait` fails for it if the cut outlasts the deadline.

**Tests.** `CutServerTest`, `DrainProgressTest`.
