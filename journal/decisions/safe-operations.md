# Operations that cannot silence or unfence a show

Following the manual at a063782 did harm in four ways. A drain of the node that took a WHIP caster reported nothing left, and the node exited.
A drain of the last working cell was accepted. A restore put a deposed caster back on air. And every build was called 0.1.0.
None of these choices rests on a measurement of speed.

## A caster on a drained node

| Option | Why not, or why |
|---|---|
| Move the session to another node | A WHIP encoder has one address and one DTLS association, and a plain RTP source has no signalling at all |
| Refuse for any connected source | Waiting guests, and RTP registrations that last an hour, would block most drains |
| **Refuse for a source that has the floor, and never exit under one** | Chosen. The second half covers a grant that comes after the drain, with no further check |

A second encoder already takes over by itself, so that is how a caster is moved.

## Two drains at once

Each member judged a drain on its own, so two could each count on the other's cell.

| Option | Why not, or why |
|---|---|
| Judge as the log is applied | Whether a server works is not in the log. Putting it there needs a new command, which an older build could not replay, and a rollback is made of drains |
| Let the leader judge | Its refusal would have to travel back, and no other answer does |
| **Members judge, and the leader admits one at a time** | Chosen. A proposal names the version that it was judged at. It costs one more log entry and no new format |

A wrong guess: that a server's own `fed` shows whether its cell works. One with no listeners subscribes to nothing, and said `fed` with both bridges dead. The test caught it,
and a cell now also needs a bridge that the registry hears.

## A drain and an assignment at once

A room could be assigned to a cell while that cell was drained, and both passed.

| Option | Why not, or why |
|---|---|
| Treat an assignment as one more drain | A backend that assigns thousands of rooms would get one through at a time, and would starve every drain meanwhile |
| Have a drain lock assignments out until it is decided | The lock would need a lease, and would have to survive a change of leader |
| **Assignments pass the same gate, together. A drain is judged again only if it would now shut out a room that was assigned since** | Chosen. Any other pair gives what "drain, then assign" would have given |

An assignment costs one more round of the log. The room in question counts as having listeners, since asking again could go on for ever. So an empty room can get a drain refused, and the retry passes.

The test found a second hole that needed no race. Just after an assignment, the room's new cell has none of its listeners yet, so the room passed for empty. Listeners in any cell now count.

## The floor after a restore

Keeping the holder whom running nodes know would spare the room a silence. But a node that was cut off knows an old holder just as firmly, and the registry cannot tell which.
So every floor is freed, and the operator grants it again. A recovery is treated alike, since it can lose a hand-off too.

A backup's unpassed fences had to go as well. Every broker is already past their versions, so they would have passed at once, and opened the floor with no barrier.

## Removals after a restore

| Option | Why not, or why |
|---|---|
| `records restore` fetches them from the nodes | It misses whoever is out of reach at that moment, and nodes dial members, not commands |
| The registry collects them before it publishes | It must guess how long to wait, with the room silent |
| **Each node keeps its own, and reports them** | Chosen. Removals only grow while a room is open, so merging is safe in any order, and there is no moment without them |

Believing only brokers was the first plan, since a cell must not be able to harm the others. But where brokers share a process with the registry, as under `up`, they stop with it.
A majority of cells would lose a removal whenever one cell of two was down. So one cell is believed, for ten minutes after a restore.

## Versions

A commit's hash needs git, and says nothing of uncommitted changes. A time makes two builds of the same sources differ. The launcher already took a digest of the sources
to know whether to build, so that became the version. The price is that versions have no order.

The poms keep a fixed `-SNAPSHOT` version, and packaging writes the real one into the copies that it publishes. Maven's `${revision}` would have needed another plugin for `mvn install` to work.

## The exact rules in 0.4.0

A node that kept running also reports the removals that it knows in open rooms. The registry accepts these from a broker at any time. For ten minutes it also accepts them from one cell, if they carry the registry's own seal.
A removal has no valid seal if it dates from before 0.3.0, from a retired cluster key, or from an earlier room of that name. Two cells must then report it, or the cluster's only cell.
