# One participant heard in two cells, and was counted twice

**Found by** a reading of the manual's own limits.

**How it showed.** A second device that joined another cell did not replace the first. Both heard, the list had the newer, and the count had both.

**Cause.** Cells never talk to each other, and the registry heard of no join.

**Fix.** The registry's leader walks through all cells' sorted lists side by side, 400 seats of each every 50 ms, and rests 2 s between walks (`SeatSweep`). It keeps only the seats that two cells have.
If a pair still stands after 10 s, which is longer than any lease, it fetches the newer seat's token from its voice server and checks it. Then it has the other cell end the older seat with `REPLACED` (`SecondDevices`).

- No join waits for it, and nothing goes into the registry's log. A lost message or a new leader costs another walk, and nothing else.
- A cell can end only a participant whose token it was shown, and with that token it could already join the other cell. The token goes no further than the registry: sent on, it would reach any cell that listed a guessed name.
- Neither a move, nor a join that was given up, nor the seat of a device that has died ends anybody, whatever the clocks make of their order.

| Not built | Why |
|---|---|
| Each participant has a home cell | A door does not know who asks, and a preferred, full or failed cell overrides it |
| Each join is passed on to the other cells | It multiplies a stampede by six, and what is lost stays lost |
| The registry keeps every seat | Its memory would follow the audience |

**What failed first.** Any later generation counted. A model-run test of the fix then drained the older device's cell: its move was a join, had the higher generation, and ended the newer device, 16 times of 16.
Now only a join without a receipt keeps its token. Ordering devices by their first joins would need that time in the receipt, whose signed form released clients check.

**What is left.** If the seat with the higher generation showed a receipt, both stay. Two cells that reach neither each other nor the registry must both go on taking joins, so both devices hear until the registry is back. No fix can change that.
An older device that moves into the newer's cell before it has been ended gets the higher generation there, and ends the newer.
A seat that has failed over lacks its token. The SDK shows it again with its next renewal, within two minutes. A browser, a WHEP player or an SDK before 0.3.0 does not, so if it changes servers before the older seat has been ended, both stay.

**Cost.** Each seat keeps its token: a listener's heap rose from 559-591 to 929-930 bytes (`bench fanout --memory --listeners 2000`, 30cfd09b against 1adc92c9, three alternating pairs). With two cells or more the leader asks each cell a question every 2 s when idle, and reads up to 8,000 seats a second from each.
A walk through cells of 200,000 takes 25 s or more, so the older device lasts about a minute there. These figures are calculated; nothing was measured.

**Tests.** `AssignmentTest.replacesADeviceInAnotherCell`, `SecondDeviceTest`, and `SecondDevicesTest` for long lists and cells that lie. `SecondDeviceTest.replacesTheOlderDeviceWithTheRegistryDown` and `.norDoesOneThatMovesIntoTheNewersCell` are expected to fail.

The same pairs, with all the fixes between those commits, ran two more benchmarks beside that one. A delivery took 2.4-3.0 us of CPU before and 2.6-3.0 after. 200,000 rejoins took 3.9, 4.3 and 10.6 s before (the last on a busy host), and 4.1, 4.4 and 4.8 s after.
