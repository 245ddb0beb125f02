# A server that is cut from its directory lets old tickets past a cap

**Found by** a model-run test of the core under faults, on real processes.

**How it showed.** Six listeners of a room for 6 dropped out for 10 s, and others got their seats. They came back while their server alone was cut from a healthy directory. 12 heard for as long as the cut lasted.

**Cause.** A ticket seats its holder at once, and only the directory's ruling turns it back. That server gets none. It is the case of [a cell with no directory](../../decisions/shares-of-a-cap.md#what-is-left), with a smaller fault.

**No fix was tried.** The server cannot tell such a ticket from a failover, and does not know whether the room is full. Turning tickets back while it has no directory would refuse true failovers. It could ask for the ruling through a peer, which needs a new path between servers and the directory.

**Test.** `CapThroughFaultsTest.aTicketWhoseSeatWasGivenAwayWaitsThoughItsServerIsCutFromTheDirectory`, a known issue.

**Since then,** [quotas with one owner](../../decisions/one-owner-for-a-cap.md) have replaced the shares. That ended the cases that were left open here, and their tests pass.
