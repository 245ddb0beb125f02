# A restore waits for every broker

## The problem

A restore loses the records of who held each floor, slot and vote. Voters renew a cut-off broker's lease for ever, so that broker can carry the old holder beside the new one.
The registry guessed at the lost voters and holders from the replaced disks and the cluster file, with six log commands. Each guess had a failing test: three cases granted a floor
while the old holder could be heard, and three waited for cells or bridges that would never answer. Two more tests showed a wiped registry founding a second catalog,
and a replaced one acknowledging writes.

## Options

| Option | Outcome |
|---|---|
| Guess better | No: with every registry disk lost, no record names the voter or the holder |
| Wait a fixed time, or change the lease keys | No: the cut-off side renews its own leases, and never gets the new keys |
| Wait for a majority of cells | No: the lost records may have had other cells |
| Wait for every broker, or the operator's word that it is stopped | Chosen. Only brokers admit frames, and they are few |

`tools/model/restore.pml` came before the code. It has 394,414 states, none with an error, and Spin finds each of its ten planted faults.
It shows that an answer is not enough by itself: the broker must have synced the version, and must take no lease below it after a restart, or a returning member of the old registry gives it the old catalog again.

The registry awaits the brokers of the backup and of the replaced records as well as those of the cluster file, since a restore is often run from a file that was just edited or is old.
The price is one `cluster fence` for a broker that was removed since the backup.

## The replaced registry

A finished restore leaves no broker in the old history, so a member acknowledges a write only on a broker's word. Three first tries were too strict, and existing tests showed each:

- Logging nothing without a broker also stopped a revocation that could have reached the brokers through a cell. Now any follower lets a write be logged, and only its acknowledgement needs a broker.
- Withholding refusals too changed the answer of a member that hears no broker. Only successes are withheld.
- Asking for half of the cells stopped a one-cell cluster whose directory was away. One silent cell now stops nothing.

Half of the cells are asked once after each start, for the likeliest breach of the operator's word: whole core hosts come back, with their registry members and their fenced brokers.
Asking them for every write would stop all changes in a cut, and would need the operator to fence cells as well.

## Founding

An empty registry founded a catalog when most brokers and cells said that they had none, which a wiped majority also says. Only `cluster found` does now.
It is a call of the API, so the simulation, the rigs and the command share one path.

## What it gained, and what is left

- All fences of a restore pass in one command, and need no bridge.
- `RecoveryTest` runs 13 kinds of change since the backup, with the disks lost and kept. `RestoredRegistryTest` runs random cuts with real brokers and listeners, and passed 300 seeds. With the wait switched off, 11 of the first 16 fail.
- The six commands could not be deleted outright. Room ids are catalog versions, so a log of records 2 replays correctly only if each has its old effect. That holds even for the three that publish nothing,
  because former voters make a later `Enlist` do nothing. They are read in `OldLog`, and never written.
- A broker that no file and no record names is not awaited. A broker that loses its disk, and then starts where only the replaced registry can be reached, can follow it again. A replaced registry still answers reads.
