# `init` put a small cell's assignments on one disk

**Found by** a model's reading of the manual, and then shown by a model-run test of the operator's tools.

**How it showed.** A cell of two hosts got a directory of one member, and a cluster of two hosts a registry of one. Emptying that disk lost acknowledged records.
With two cells on five to eight hosts, the first cell's hosts also held the registry's majority.

**Cause.** A group of two stops with either member, and the layout preferred to keep writing.

**Fix.** `HostPlan` gives two hosts two members, so each write is on both disks. With two cells it keeps one host out of both, if there is one to spare.

**Rejected.** Three members on two hosts, since two of them are a majority on one disk. A third member on another cell's host, which ends the cells' isolation.

**Cost.** Such a group takes no writes while either host is away, where it used to outlive the loss of one particular host. Audio goes on.
Two cells on five to eight hosts have one voice server fewer. Existing clusters keep their layout until a member is added.
Two cells on four hosts cannot be mended: one of them must hold half of the registry or more.

**Tests.** `HostPlanTest`, and `LostDiskTest.aGroupOfTwoOutlivesEitherDisk`. On real processes laid out by `init` for two hosts, each of the four disks was emptied in turn, and nothing was lost.
