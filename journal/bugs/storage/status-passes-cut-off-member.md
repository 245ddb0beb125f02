# `records status` succeeded with a member cut off

**Found by** a model-run test of the operator's tools.

**How it showed.** The manual makes that the signal to restart the next member, which then stopped the group.

**Cause.** A member that had once caught up said so for ever.

**Fix.** Each also says whether it is in touch with a leader, as its `/readyz` does.

**Cost.** None.

**Test.** `OperatorTest.aMemberThatIsCutOffDoesNotPassForWell`.
