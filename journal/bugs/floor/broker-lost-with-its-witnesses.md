# A broker that is lost in a hand-off with every member, or most of its voters, silences the room (open)

**Found by** a model's reading of [the holdover by lease](../../decisions/holdover-by-lease.md).

**How it showed.** In the simulation, with three cells and 5 ms of delay to the nodes that are lost, the fault was tried every 3 ms after a grant. These are the moments at which the room then stayed silent. At all others the gap was at most 80 ms.

| Lost with one broker | In 0.4.0 | Now |
|---|---|---|
| Every member of the registry | 9 and 12 ms | 15 and 18 ms |
| Two of its lane's three voters | none | 12, 15 and 18 ms |

So the first row is as old as 0.4.0, and the second came with the holdover by lease.

**Cause.** The broker that is left has the wait, and has told the other so. It may not bring the holder back, since the other may have started the successor. Nor may it start the successor, since the other may be holding over.

**Why there is no fix for both.** Cut a cluster in two just after both promises, with one broker and most cells on one side, and the other broker and the registry on the other.
The first side cannot tell that from the loss of a broker while the registry is away, in which it must keep the holder on the air. The second cannot tell it from this bug, in which it must start the successor. Only one side may go on.
In 0.4.0 it was the registry's, and so one lost host could silence a room. Now it is the side with most cells, as for all other audio.

More rounds between the brokers only move the moment. A side that is cut off keeps the holder if the cut comes early, and starts the successor if it comes late. So there is a last message, whose loss turns its receiver's choice and is unseen by its sender.
If both sides must go on, that one cut has one play the holder and the other the successor. So one side must wait, and the second row is the side with the fewer cells.

That does not cover the first row, where the survivor has the cells. It could take the versions that the other lane's voters name in their votes. But a voter that restarts is bound only by what its room servers passed on,
so it could then grant a holdover beside the successor. That trades silence after four lost nodes or more for a fenced frame after one restart, and was not built.

With every member lost, the lane's voters could speak for it through their room servers. But the registry counts their reports under rules for restarts and changes of voters that rest on its own records. That was not built.

**Cost.** None, since nothing was changed.

**Tests.** `HoldoverTest.staysUnder500MsWhenABrokerIsLostWithEveryMemberAsTheWaitComes` and `staysUnder500MsWhenABrokerIsLostWithMostOfItsVotersAfterItsPromise` are expected to fail.
