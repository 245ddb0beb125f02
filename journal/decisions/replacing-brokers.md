# How brokers are chosen, fenced and replaced

Figures are medians and ranges of 20 simulated seeds with three cells.

## The problem

With two lanes always on, losing a broker costs nothing until a second one goes. So replacement is never urgent enough
to justify a wrong decision that is heard. And the registry is a poor witness: it is not on the audio path, and a broker
that it cannot hear may be carrying the show on the cells' leases.

## Chosen

A room names two slots and a slot names a broker, so a replacement is three catalog entries whether the broker carried
one room or 10,000. A new room takes the slot with the fewest rooms in its region, and for lane B one on another machine.

## Fenced and replaced

Deposing is a fence like any other, and the slot is filled only after its barrier.

| Event | Until |
|---|---|
| A broker is killed | both lanes carry after 2,087 ms (2,017-2,112): 0.6 s to notice, 1.02 s of lease, 0.42 s of old frames |
| A broker is drained | both lanes carry after 586 ms (515-610), since it confirms its own fence |
| Both lanes' brokers are killed | audio is back after 6.8 s (6.7-6.9) |

No frame is lost in the first two. With the slot's barrier removed, the far listener played the old broker's frames after
its successor's.

## When to depose

**Probe, do not listen.** A broker that can send but not hear keeps pinging and carries nothing. Only an answer to the
registry's own probe counts.

**Not when the fault may be ours.** With the check that a blocking set of cells is in touch removed, cutting the registry
and the spares off from the rest for 10 s changed the slots of brokers that were carrying the room. A leader that was
itself paused starts its count of silence afresh, for the same reason.

**The first rule was never to depose while the other lane is unhealthy.** That leaves a room silent for good, with both
spares idle, when both brokers really die. Now the registry waits 5 s in that case, and acts only with a steady successor
at hand. A double failure is slow to mend on purpose; a wrong guess there would silence the one lane that works.

**Not without a successor, at first.** Deposing a lane's only broker gains nothing, and keeps it from carrying the moment
it is back. It keeps its slot for 5 s, unless a hand-off is waiting for it.

**No failback.** A broker that returns is a spare, and must have answered for 2 s before anyone is deposed in its favour.
Eleven pauses of 1.5 s moved the slot once with a spare, and ten moved it not at all without one. We considered a
probation that doubles with each failure, and did not build it: it would keep a live broker out of a vacant slot, which is
when it is needed most.

## The choice of a successor in 0.4.0

The successor must be a broker of the same lane that answers and reaches a cell. If there is none, the slot stays vacant and its rooms run on one lane. Among several, the registry prefers, in this order, one that:

1. is not draining;
2. shares no machine with the other lane;
3. shares no region with its rooms' other lane;
4. has answered for 2 s;
5. is not the broker just deposed;
6. holds the fewest slots;
7. is in the region of the slot's last broker.

## The exact rules in 0.4.0

A room names a *slot* in each lane, and the slot names its broker. To *depose* a broker is to take its slot away. The registry's leader probes each broker every 100 ms, and each bridge reports which brokers answer it.

| Reason to depose a broker | Further condition |
|---|---|
| It has not answered for 0.6 s | The other lane has a broker that answers. Also, either a successor has answered for 2 s, or a hand-off is waiting for the silent broker |
| It has not answered for 5 s | The other lane has a broker that answers, or a successor has answered for 2 s |
| No bridge has reached it for 2 s | A successor has answered for 2 s |
| A planned move: it is drained, or [shares a region](../../docs/fencing.md#lanes-and-regions) with its rooms' other lane, or holds two slots while another broker has been idle for 30 s | Every slot's broker has answered for 2 s, and no floor holder is connected to this broker alone. A drain stops waiting for such a holder at its deadline |

Deposing a broker must never silence a room, so these rules come first:

- A broker that may be carrying a room keeps its slot unless the room's other broker can carry it alone. That one must answer, and must for 2 s have held its slot and reached the same cells.
- A silent broker is assumed to be carrying its rooms until most cells report that they miss it too.
- Bridges report through their cell's directory, so a move waits while a cell's bridges run and its directory is down. Repair the directory, or drain the cell. A cell that is wholly down delays nothing.
- No broker is deposed while too few cells are reachable for the barrier to pass. Planned moves go one at a time.

A deposed broker that returns becomes a *spare*, a broker with no slot.

### Moving a slot

1. The registry deposes the broker. If that broker is running, it goes on forwarding, but each new frame expires together with the last one
   that it forwarded before. The barrier has to wait for that moment anyway, so the lane stays in use at no cost.
2. The registry names the successor at once. Speakers and bridges connect to it, but it forwards nothing yet.
3. The barrier passes, and the successor starts under a new *epoch*, the number that orders a slot's brokers.

The other lane carries the audio meanwhile, so a move loses no frame. If that lane fails too, voice servers fall back on the deposed broker's last frames.
Listeners then hear a gap of about 100 ms, plus their own round trip, plus up to two and a half round trips to the moving lane's brokers.

When a broker dies, no frame is lost, and both lanes are back after about 2.1 s. With thousands of rooms it [takes longer](../../docs/sizing.md#many-rooms).

The successor is a broker of the same lane that answers and reaches a cell. The registry [prefers](#the-choice-of-a-successor-in-040) one that is not draining, and shares no machine or region with the other lane.
If there is none, the slot stays vacant and its rooms run on one lane.
