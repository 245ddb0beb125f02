# Timeouts, caps and totals from one feed of changed counts

**Problem.** A backend that crashes leaves its rooms open for ever, nothing limits a room's listeners, and `room_ended` said nothing of what the room had been.
All three need the registry to know each room's listeners. It could only ask: `Headcount` pages through every room that has any, and each page of 4,096 sorts all of a cell's rooms. That suits a console, but not a question each second with 28,000 rooms in use.

## The feed

A directory's leader keeps its counts in the order of their last changes. Every member of the registry asks once a second for those after the last that it has. An idle cell costs a member one question to each room server and one answer, whatever the number of rooms.
The same two classes carry the sums of capped rooms back to the cells.

Totals are kept in each member's memory, and not in the log. Logging them would add a command for each room in use every few seconds, as much as all hand-offs together. The price is that a leader which has restarted reports `complete: false`.

## Ending a room

The feed alone must not end a room, since a directory that has been replaced does not know it, and a copy may be a second old. So once a room's time is up, the leader's next questions ask each cell to prove its answer through its log.
While no room is due, the feed writes to no log.

Timers live only at the leader, in an agenda by due time. A new leader starts them all again. Keeping "empty since" in the log would make them exact across leaders, at the cost of two commands for each visit to an empty room.

## The cap

None of the losing options was built.

| Option | Never exceeded? | Why not |
|---|---|---|
| Split the cap between the cells | yes | A room of 8 in 6 cells is spread over all 6, and its last listener is refused by five before it finds its seat. A dead cell takes its share along |
| Each join asks the registry | yes | Joins would wait for a far region and stop with the registry. A directory takes a server's reports in order, so other rooms' joins would wait too |
| Exact in each cell, and the registry tells the cells the sum | only in one cell | Chosen. A user who needs it exact names one cell |

With the sum sent once a second, the cap would have failed the plainest use: a client that one cell refuses goes straight to the next, which has not heard yet. So changes of capped rooms are sent at once, at most every 50 ms.

### A sudden crowd

That still let a crowd fill every cell: 120 got into a room for 40 in three cells. Now a cell takes every other to have grown as much as it has itself since the registry's word before last, so it fills only its share of the free seats.
The same crowd stays within 42, also if the registry dies as it comes. The bound is from tests, and is not proved. The cost is that the last of a party that fills its room at once must try again.
With periods of 500 ms, that took 3 s for a party of 8, and of listeners who came 200 ms apart a later one took the last seat. So a period is 175 ms and a round trip.
Fixing each cell's share when its burst begins would let them in sooner, but on paper, shares of different ages can add up to a quarter over the cap.

## A crowd of speakers

The registry puts at most 512 speakers on record with each roll call. When 4,000 connected 1.5 s before their rooms' timeouts, 289 rooms were ended under them. So the leader now goes by what the brokers have told it, as well as by the records.

## The exact rules in 0.4.0

Every cell must confirm that the room is empty, so no room times out while a cell's directory is down. Nor does any while 100,000 speakers are connected, which is as many as the registry follows. The wait starts again after a cell has been silent for 5 s, and when the registry gets a new leader.

**`max_listeners`** refuses further listeners as `OVERLOADED`, and their clients keep trying until somebody leaves. Speakers do not count. Nobody is put out to meet the cap, and failover is never refused.

- No cell admits a listener once it has that many itself. So the cap is exact for a room whose `cells` names one cell.
- In a room with several cells, each cell fills only its share of the free seats, and then waits up to a second to hear what the others have admitted.
  So a sudden crowd exceeds the cap by about one listener for each further cell at most.
- The price is that the last seats of such a room fill slowly: when 8 join a room for 8 at once, the last may be refused for a few seconds. Name few `cells` for a small room.
- While a cell does not hear the registry, it goes by the last sum that it heard, and fills one share at most. After 5 s the other cells stop counting its listeners, so the cap can be exceeded by that many.
  A cell whose directory also changes its leader then counts only its own listeners.
- A device that comes back with its receipt, as when its cell is drained, is held only to its new cell's own count.
- A cell whose directory may lack some listeners, as for a moment after it changes its leader, admits no newcomer to a room with a cap.
