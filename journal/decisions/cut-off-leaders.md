# A leader that cannot work hands over

Raft keeps a leader for as long as it hears a majority of members. Ours also has work outside the group. With each node in its own network namespace,
a registry leader that was cut from the cells left a room silent until the cut healed, 7 to 11 s, in 3 of 3 tries. A directory leader that was cut from its
voice servers took them for dead: the listing fell from 514 to 348 while all heard on, and `silent_cells` was empty.

## Options

| Option | For | Against |
|---|---|---|
| Step down when the peers fall silent | Needs no messages | When the peers are dead, or cut from every member, each leader resigns in turn. The next election is as likely to pick a member that is cut off too |
| Work through the followers, which relay | No election, and it serves peers that no one member reaches | Members of a directory have no datagram links to each other, and batches already fill a datagram. A firewall that drops a host's UDP takes the relay too, while Raft's TCP keeps that leader in office |
| **Ask the fellows, and hand over to one that is better placed** | One mechanism for both kinds of group. It travels with the log, so it works whenever the leader can stay. It costs nothing while no peer is missed | A peer that only another member reaches goes unserved, if that member would lose as many as it gained |

Only the last was built; the others fell on paper. Its weakness costs time and no answer: the leader keeps such a server's claims, and the cell says that its list may be stale.

## Who is better placed

Links are judged by answers to pings, since a link that is "up" may work one way. A member must gain more peers than it loses, so the leader's count rises with each move and the lead cannot circle.
That leaves chance: a peer that loses packets is missed by each member now and then. Changes of a directory's leader in ten simulated minutes, with one voice server of three losing packets both ways, one seed:

| Loss | 10% | 20% | 30% | 40% | 50% | 60% | 80% |
|---|---|---|---|---|---|---|---|
| The fellow has had an answer within 700 ms | 2 | 42 | 128 | 220 | 358 | 401 | 207 |
| **The leader's silence is also four times the fellow's longest** | 0 | 0 | 1 | 0 | 0 | 0 | 0 |

The first version (0070e96) asked instead that the fellow had missed no ping for 3 s. It passed every simulated test, and the guess that this made it sound was wrong. On real processes, 35 of them on three shared cores,
no member was ever that punctual, and two of four cut-off leaders stayed. A ratio has no such cliff: busy members take longer to prove themselves, and do.

From the cut to the hand-over takes 820 to 990 ms in eight simulated runs. With the poll taken out, `cut-off-leaders.toml` fails: a hand-off is stuck for the whole cut, and a cell takes no join for 9.3 s in place of 0.8.

## What remains

A cell that answers one member at a time, in turns of several seconds, can move the registry's lead at that pace. Each move starts the open barriers again.
A voice server that is cut from every member of its directory looks dead, and is unlisted while its listeners hear. If all of a cell's servers are, the cell is named as silent.

## The exact rules in 0.4.0

A leader can keep its followers and lose the nodes that it serves. When such a peer has been silent for 700 ms, the leader asks the other members which peers they reach.
It passes the lead to a healthy member that would gain more peers than it loses. That takes about a second on idle machines.

| Group | Its peers, the most important first |
|---|---|
| Registry | The cells; the other members; the brokers |
| Directory | Its voice servers; the registry's members |

Three rules keep the lead from moving needlessly:

- A lossy peer is missed by every member now and then. So it counts only if the leader has missed it four times as long as the other member has in the last 3 to 6 s.
- One cell alone can move the lead only once in ten minutes, while the leader reaches half of the cells.
- A leader that is over 90% busy waits 3 s longer. It may be dropping the answers itself, and its successor would inherit the load.

## Details as of 0.6.0

The manual gives what an operator needs. This is the fuller account.

### A leader that is cut off from its work

A leader can stay in touch with its followers and still lose the nodes that it serves: cells and brokers for the registry, and voice servers for a directory.
When such a node has been silent for 700 ms, the leader asks the other members whom they reach, and passes the lead to one that is better placed. That takes about a second. A leader that is itself behind waits 3 s, and yields only to a member that has time to spare.

If no member is better placed, the leader stays. A directory then takes no joins for the servers that it cannot reach. It keeps their listeners listed while a member or a bridge reaches those servers, and the API names the cell in `silent_cells`.
A member of the registry that is cut off from the cells answers a grant with 503 `barrier_pending`, and the same request succeeds at another member.
