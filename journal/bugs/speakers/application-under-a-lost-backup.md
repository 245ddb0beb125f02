# An application stayed unheard after its backup was lost with the other broker

**Found by** a model's reading of [the rules for stuck marks](../../decisions/healing-the-numbering.md), and shown in the simulation.

**How it showed.** The registry was down. An application reached only one broker, and its backup encoder only the other, which aired it under a higher base. When that broker died, the room was silent for good.

**Cause.** The broker that was left could not tell whether the servers' mark was a backup's or that of a device which had replaced the application. So it believed no complaint.

**Fix.** Each voice server already keeps each lane's sealed checkpoint, which names the speaker's newest application. A server that complains of a mark now also offers each lane the other's checkpoint, if that accounts for the mark.
The broker then raises an application that is still the newest, and ends one that has been replaced. No cell can forge a checkpoint.

**Cost.** None in a healthy room, where nothing crosses the lanes.

**Tests.** `RivalSourcesTest.anApplicationIsHeardWhenItsBackupDiesWithTheBrokerThatItCannotReach` and `butNotOneThatAnotherDeviceHasReplacedThere`.
