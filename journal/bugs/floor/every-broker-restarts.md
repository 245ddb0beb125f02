# Rooms stay silent if every broker restarts while the registry is down (open)

**Found by** a model-run test of restarts without the registry, on real processes.

**How it showed.** The registry was killed, and then all brokers were restarted together. They had no catalog and no lease, and nobody heard anything. One broker that stays up, even a spare, is enough to avoid it.

**Cause.** A broker takes a whole catalog only from the registry or from another broker. From bridges it takes only sealed entries, on top of a catalog that it has.

**Options.** None was built.

| Where the catalog could come from | Why not |
|---|---|
| A bridge's copy | Nothing seals a whole copy, so a cell could forge a grant |
| A copy that most cells agree on, or one that the registry has sealed | See below |
| The broker's own disk | The same |

[A restore waits for every broker, and for no cell](../../decisions/a-restore-waits-for-brokers.md). So take a cluster that has been restored while most cells were cut off. A broker then comes back on their side of the cut, with an empty disk or an old image.
It sees what it sees in this bug: no registry, no other broker, and voters who agree with each other and with its disk. If it carries audio here, it carries the former speaker there, after the restored registry has given the floor to another.

A fix would have to trust that a broker's disk is current, or make a restore wait for the cells, which [has been a bug](../recovery/restore-brings-back-voters.md) itself. Fencing comes before silence, so neither was done.

**Cost.** None, since nothing was changed.

**Test.** `VotersTest.carriesOnWhenEveryBrokerRestartsWithTheRegistryDown` is expected to fail.
