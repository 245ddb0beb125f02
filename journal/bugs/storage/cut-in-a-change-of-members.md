# A power cut during `records set-members` left the group without a leader for good

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** Every member ran again with a whole disk, and every write got 503. It took a change whose new majority needs a newcomer.
A group of two stopped in the same way when damage cut the later member's log back to before it had joined.

**Cause.** Ratis answers no vote at a member that is not in both the old and the new list, until a leader has called it. It also elects nobody who is leaving, though a leader that was leaving could be alone in having logged the change.

**Fix.** `Enfranchisement` starts such a member as a follower once the gate allows it a vote. A leader that is to leave first hands over to a member that stays.

Ratis also gives no vote to a candidate that the voter's own log lacks. Tests written for that showed two more stops:

- A newcomer had synced the change before its leader. During a change, a leader now sends only what it has synced.
- One of two members had an image from before the other joined. It now sets that aside, and is refilled.

**Rejected.** Cutting the unfinished change off the log: with an old disk among them, the members cannot know that it was never committed.

**Cost.** Two private fields of Ratis, whose version is pinned. Removing the leader takes its election before the change, and not after. A write during a change waits for two syncs in turn.

**Tests.** `OperatorTest.outlivesAPowerCut…`, `aGroupOfTwoOutlivesAnImageFromBeforeItsOtherMemberJoined`, `LostDiskTest.aMemberWhoseLogIsCutBackToBeforeItJoinedStillVotes`.
