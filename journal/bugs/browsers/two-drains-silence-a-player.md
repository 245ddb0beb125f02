# Two drains silenced a stock WHEP player long before their deadlines

**Found by.** A model-run check of the promises on real processes, with Chromium, in two seeds of three.

**How it showed.** A player's server was drained, and its standby 0.2 s later, both with 120 s to go. The audio stopped for good 2 s after the first drain.

**Cause.** The standby had begun to send, and after 2 s it took the player for good. It then asked itself for a seat as a new standby does, which a draining server refuses. So it hung up, just as it told the first server to let go.
The first guess, that the player was handed back to a server that had dropped it, was wrong.

The simulation showed three more ways to lose a player that one of its servers could have served:

- Its server dies while its standby drains. The seat was refused in the same way.
- Both drain, and the one that has the player has the earlier deadline. No draining server took a player over, or back.
- A drain is cancelled just after its deadline. The owner took the player back from the standby, had no seat for it, and ended it 4 s later.

**Fix.** A draining server seats a listener to whom it is sending already, until its deadline.
A player belongs with the server whose deadline is later, and no drain counts as the latest. That one comparison decides whether a standby starts, whether an owner takes the player back, and whether a draining server is given the keys.
An owner whose drain has ended a seat asks for it again before it lets the player go.

| Other option | Why not |
|---|---|
| A standby stops when it is drained itself | The owner must overtake its indexes first, and may be dead |
| A draining standby sends on, but never takes the player for good | The player of a dead owner would be in no list, and no deadline would end it |

**Cost.** When both servers drain, the player may change servers once to gain only a moment.

**Test.** `WhepDrainTest`, of whose 9 cases 7 failed before. In 42 random schedules of 8 drains and cancellations, 0 to 4 s apart, no gap reached 100 ms, and the player ended with one seat.
