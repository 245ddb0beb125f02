# A frame's age, without a wall clock

## The problem

No frame may be played more than 400 ms after capture, and phones' wall clocks are wrong by seconds. The error has to
count against the frame, but not so heavily that healthy audio from another continent is dropped.

## Options

1. **Each hop adds its own residence time and half a round trip.** It misses time spent in a socket buffer, which is where
   a paused process's backlog sits, and it is wrong whenever the two directions differ.
2. **Estimate the offset as NTP does, from the midpoint.** Wrong by half the asymmetry, in either direction. A link that
   delays only its downstream by 300 ms would make frames look 150 ms younger than they are.
3. **Bound the offset.** A reading that the neighbour took in answer to our question was taken after we asked. That needs
   no assumption. The error is the question's travel time, and always makes the frame look older.

We use 3 on every hop (`PeerClock`), keeping the best bound seen and loosening it by 1 ms a second for drift. Since a
frame carries its capture time and not an age, time in any queue is counted without anybody measuring it.

## The cost, and the one assumption

Under 3 a frame's apparent age is the sum of the round trips on its path, not of the one-way delays. A speaker at 20 ms,
regions 300 ms apart and a phone at 90 ms read as 410 ms when the truth is 205.

So a bridge whose broker is in another region assumes that its questions take at least a third of the best round trip,
and at most 50 ms is credited. The cap is what bounds the harm if the assumption is false: on a link that has been wholly
lopsided since it came up, a frame can be up to 50 ms older than it looks. Links within a region, and all clients' links,
assume nothing. [Wall clocks may lower the credit](../bugs/listening/lopsided-link.md).

## Sleep

A monotonic clock stops while a device sleeps. On a listener that makes old frames look young, so a forward jump of the
wall clock against the monotonic one voids the bound until a question asked *after* the jump is answered.

On a speaker it is the reverse, and we first thought it harmless: its clock falls behind, so the broker sees its frames as
older. But the next round trip corrects the broker's bound, and a frame from before the sleep, sent again as a repeat,
would then look fresh. A speaker therefore forgets such frames before it answers the broker's next question. Doing it then
rather than at the jump means that a wall clock that was merely set forward costs no frame.
