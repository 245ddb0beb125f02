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
