# A group has no leader if only a leaving member has the change of members

**Found by** a model's work on a test that hung, in the group's own tests. It was not run on separate processes.

**How it shows.** The power fails during `records set-members`, and the leader's disk is then put back from an image. If the one member that has logged the change is the one that is to leave, nobody is elected. No acknowledged write is lost.

**Cause.** That member has the longest log, so the others may not win. Ratis lets nobody stand who is not in the new list.

**Not fixed.** Cutting the change off that log is [not safe beside an old disk](cut-in-a-change-of-members.md), and letting a leaver lead means changing Ratis's elections. Neither was tried. `records recover` ends the stop.

**Tests.** `OperatorTest.butNotOneThatLeavesTheChangeOnlyAtAMemberThatIsLeaving` is expected to fail. `suchAGroupIsRecovered` shows the way out.
