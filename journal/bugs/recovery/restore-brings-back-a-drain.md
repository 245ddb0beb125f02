# A restore brought back a drain that had been called off, and the voice server exited

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A backup was taken during a drain, which was then called off. After the restore the server exited with status 0, so its unit would have left it stopped.

**Cause.** The backup's deadline had passed, and the node took it for a new one.

**Fix.** `Departure` remembers each deadline that it has seen called off or moved, and never exits for one of those.

The drain itself does come back, since a restore loses every write after the backup. The node or the cell takes no listeners until `cluster undrain`, which is now all that it needs. The runbook says so.

**Cost.** One number in memory for each drain.

**Test.** `DepartureTest.staysCalledOffThoughARestoreBringsTheDrainBack`. On real processes the server exited without the fix, and ran on with it.
