# After a called-off move, a listener ignored that it was replaced

**Found by** a reading of the code.

**How it showed.** For 10 s after any join of its own, a listener took `REPLACED` for that join's doing, and could take the seat back from a newer device.

**Cause.** A join used to replace the participant's other sessions as it committed, even if its client had given it up.

**Fix.** A join now replaces nothing until its client has answered the welcome, so the SDK believes every `REPLACED` from its server.

**Cost.** Against nodes from before that change, a called-off move can end this SDK's listener. Upgrade the cluster first.

**Test.** `WayBackTest.aListenerWhoseMoveWasCalledOffGivesWayToANewerDevice`.
