# A restored drain cuts off a cell's listeners at once (open)

**Found by** a model-run test of the operator's tools, on real processes.

**How it shows.** A backup is taken while a cell is drained. The drain is called off, and the cell fills. A restore of that backup cut off all six of its listeners, who joined another cell. Every room is silent after a restore anyway, until its floor is granted again.

**Cause.** [The drain comes back](restore-brings-back-a-drain.md) with a deadline that has long passed, so the cell has no time to move anybody.

**Options,** judged from the code. None was built.

| Option | Trouble |
|---|---|
| A restore gives each drain a new deadline | A node knows a drain that was called off by its deadline. With a new one it would exit, which is the earlier bug |
| A restore ends every drain | A cell that was drained for a fault would take listeners again |
| A voice server ignores a deadline that it saw called off | Doors and the registry would still take the cell for drained, and a server that has restarted since remembers nothing |

**Cost.** None, since nothing was changed.

**Test.** `RestoredRegistryTest.listenersStaySeatedThoughTheBackupHasADrainThatWasCalledOff` is expected to fail.
