# Two races in Ratis 3.3.0 around a change of term

**Found by** a model's comparison of `raft/` with Ratis's tracker and source. Neither had shown in a fault run, and no lost write was reproduced. Each faulty step was.

**An acknowledgement after the term has ended (RATIS-2644).** Ratis checks an append under its lock, and writes and answers outside it. `Checkpoint` kept others' votes out of that gap,
but a forced election, from `Succession` or from a leader that hands over, did not wait. Both kinds now take the same lock. `Acknowledgements` also looks at the term again after the sync, and answers `NOT_LEADER` if it has risen.

**The election thread's lock (RATIS-2761).** `LeaderElection` synchronizes on a wrapper of the server that nobody else locks. So it raises and saves the term and the vote while an incoming vote does the same.
It also calls `changeToLeader` outside any check of the term. By reading, a thread that stalls there, while its member steps down and later stands again, would lead a term that it has not won.
`LockedElections` replaces the server's `RoleInfo`, and gives each election a view of the server that takes the real lock and refuses once that election is over.

**Options.** Release 3.3.1 has neither fix. A patched copy of `LeaderElection` would depend on the order of the class path. Stepping a candidate down before each incoming call would let any stale call end a good election. None was built.

**Cost.** One class in Ratis's package, and one more private field that is set by reflection. Each append reads the term once more. Not timed.

**Tests.** `AcknowledgementsTest.anEntryIsNotAcknowledgedIfTheTermEndsWhileItIsBeingSynced`, `aForcedElectionWaitsForAnAppendThatIsBeingTakenIn` and `LockedElectionsTest`. All three fail without the fixes.
