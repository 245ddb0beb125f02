# A power cut during `records set-members` left the group without a leader for good

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** Every member ran again with a whole disk, and every write got 503. It took a change whose new majority needs a newcomer.
A group of two stopped in the same way when damage cut the later member's log back to before it had joined.

**Cause.** Ratis answers no vote at a member that is not in both the old and the new list, until a leader has called it. It also elects nobody who is leaving, though a leader that was leaving could be alone in having logged the change.

**Fix.** `Enfranchisement` starts such a member as a follower once the gate allows it a vote. A leader that is to leave first hands over to a member that stays.

**Rejected.** Cutting the unfinished change off the log: with an old disk among them, the members cannot know that it was never committed.

**Cost.** Two private fields of Ratis, whose version is pinned. Removing the leader takes its election before the change, and not after.

**Left.** A follower can sync an entry a moment before its leader. If the power goes just then, and only a newcomer or a member that is leaving has the entry, nobody may be electable. That has not been shown.
With all members present, `records recover` then loses nothing.

**Tests.** `OperatorTest.outlivesAPowerCutInAChangeOfMembers`, `LostDiskTest.aMemberWhoseLogIsCutBackToBeforeItJoinedStillVotes`.
