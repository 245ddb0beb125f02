# A room's lanes are in two regions

Figures are from the simulation.

## The problem

A room that was created with a `region` got both brokers there. When that region was lost, listeners everywhere heard nothing for 3.1 to 3.8 s, where
a room with its lanes in two regions lost 50 ms. A slot's next broker was also chosen with no thought for the other lane's region.

## New rooms

The slots were picked as the log was applied, so changing that rule would have made members disagree about old entries.

| Option | Why, or why not |
|---|---|
| A new command that picks by a new rule as it is applied | Simple, but it freezes the new rule just as the old one is frozen |
| The leader picks, and logs the slots | Chosen. It must count the rooms that are still on their way through the log, or a burst would all land on one pair of slots |

## Rooms whose lanes already share a region

Earlier releases made such rooms, and so does the loss of a region, since sharing one is better than a vacant lane.

Moving a whole slot is enough if all of its rooms have their other lane outside the new region. It is not enough if a slot's rooms are paired with slots in both regions. Then rooms must change slots.

| Option | Why, or why not |
|---|---|
| Move a room behind a fence of its own | Listeners drop a broker epoch that is lower than the last, so each room would need an epoch, and a state for being between slots. Not built |
| Split the slot, and move the new one | Slots are never removed, and each extra one takes a spare at the next rebalancing. Not built |
| Depose both slots, and move the rooms as both barriers pass | Chosen. It needs no new state and no new argument for safety, since nothing of either broker can be played then and both slots get new epochs. The second slot's rooms go through a move that they did not need |

With the brokers of a room's region killed, `LanesApartTest` finds no gap of 100 ms, and none while lanes are parted.

## What is left

The registry [now weighs distance](../bugs/floor/placement-ignores-distance.md) when a room is made.
Rooms now [move singly](rooms-follow-people.md), and no slot is deposed for that.
Nothing balances rooms between regions afterwards: after a region returns, each lane may end up in one region, with the other brokers idle.

## The exact rules in 0.4.0

A room has both lanes in one region only while no broker elsewhere can take one, as when the other region is down or drained. Two seconds after such a broker
answers, the registry separates the lanes again, with no loss of audio. It moves a whole slot if that suits all of the slot's rooms. Otherwise it repeats these steps until no such room is left:

1. It deposes the brokers of two slots of one lane together.
2. As their barriers pass, it moves up to 500 rooms from one slot to the other.
3. It gives both slots back to their brokers.
