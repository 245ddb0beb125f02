# `set-members` with a silent newcomer stopped a healthy group

**Found by** a model-run test of the operator's tools.

**How it showed.** No write was taken for 17.7 s.

**Cause.** The leader counted newcomers that it was still filling when it asked whether it heard a majority.

**Fix.** It counts only members. The command is refused if a newcomer, or a majority of the new group, does not answer.

**Cost.** None.

**Test.** `OperatorTest.goesOnWritingWhileItWaitsForANewcomerThatIsSilent`.
