# Removed means distrusted

**The problem.** A removed node kept its links until `keys revoke` had been run and every host had its files. A node that started with an old `jwks.json` trusted a retired key. A test that was expected to fail showed each.

**The choice.** The catalog carries a `Denial` for each removed name and each retired key, and every node merges them into a list on its own disk. The later record about a name wins, so `add-node` lifts a denial and an older catalog changes nothing.
The leader publishes a node's denial only when no change of voters is open and no slot names it, because a barrier may need a removed bridge's or broker's word.

| Option | Result |
|---|---|
| Serve only the nodes that the catalog lists | Built earlier. It shut out every node newer than a restored backup, and froze a hand-off |
| Deny the public key, and not the name | Argued. The registry does not know the key of a node that is down, and a new cluster key gives the name another |
| Make a denial final | Argued. The manual changes a node's lane or roles by removing it and adding it again |
| Order the records by catalog version | Argued. A cluster that is founded again begins at version 1 |

**What the first sketch missed.**

- The nodes of a removed cell would have denied each other, and its voice servers could then never have heard that the cell was back. A node now adopts other nodes' denials only while it is listed itself.
- A token is checked before the catalog is waited for, so a new node had a moment in which a retired key got in. `Bearer` notes how many retired keys the check knew of, and the API checks again after its first read through the log.
- Raft's connections are checked at their handshake only. Reopening the log, as a revocation does, costs an election, so each call is checked instead.

**Cost.** `retire-tokens` needs the registry. A denial stays in the catalog for good, and weighs about 500 bytes. Each token check and each link's tending looks in one more map. Not timed.

**Tests.** `RemovedNodeTest`, two in `RunningNodeTest`, one in `ReplicationTest`, and on real processes `UpDownTest.aRemovedNodeAndARetiredKeyStayOutAfterEveryProcessHasRestarted`.
