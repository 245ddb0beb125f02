# A server that was split off with its listeners doubled a capped room

**Found by** a model-run test of the core under faults, on real processes.

**How it showed.** A voice server and the listeners beside it were split from the rest for 15 s. Their seats went to those who waited. After the heal a room for 6 had 12 listeners, for good.

**Cause.** Every bridge had missed the server, so the directory rightly freed its seats. The server knew nothing of that. It reported its claims as admitted, and [those were never refused](new-leader-puts-listeners-out.md). The same went for a listener who had moved to it as a standby, once the leader had forgotten freeing that seat. The registry [settles a surplus](cap-exceeded-after-faults.md) only for a whole cell that was silent.

**Fix.** A leader needs a server's word only until it has had every report. From then on, each seat of a capped room that it holds is listed, in doubt, or kept through a restart. Any other claim needs a free seat in the room and in the cell's share, as a ticket does, whatever its standing. This needs no memory of what was freed, so it holds for a split of any length, and under a leader that was elected during it.

**Not built.**

| Option | Why not |
|---|---|
| Refuse only the seats that this leader saw freed | It forgets them after a minute, and a new leader never knew |
| Put out the surplus of any room that stays over its cap | The latest to join would go, and they are the ones who were given the seats |
| Refuse an admitted claim in a full room under a new leader too | The first to report would win, and a server that wakes from a pause reports listeners who left long ago |

**Cost.** A listener whose server was taken for dead is ended as `OVERLOADED` if its room has filled meanwhile, and waits. In a room of several cells, it is also ended if its cell has given the seat back and cannot reach the registry for 2 s. It hears until the ruling.

**What is left.** If the directory changes its leader just as the server returns, the new leader takes both lots on their servers' word, and the room stays over its cap until enough have left. `SeatGivenAwayTest.alsoIfTheDirectoryChangesItsLeaderJustAsThatServerReturns` shows it.

**Tests.** `SeatGivenAwayTest.aServerThatWasTakenForDead…` and `alsoOfThoseWhoMovedToItMeanwhile`. The eight cases with too few free seats fail without the fix. The other five guard those who come back to a free one.

**On real processes** 6 now hear after the heal, where 12 did. That was run once with a host for each node, and once on the three hosts of `init`.

**Since then,** [quotas with one owner](../../decisions/one-owner-for-a-cap.md) have replaced the shares. That ended the cases that were left open here, and their tests pass.
