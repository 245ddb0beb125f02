# A directory's replaced leader went on answering lists

**Found by** two model-run tests on real processes.

**How it showed.** For up to 2 s after a leader was cut from its fellows, lists and counts lacked acknowledged joins, with no silent cell.

**Cause.** Only a look-up went through the log. The rest was answered by any member that believed it led, and the registry took the first reply.

**Fix.** Every answer about listeners or servers waits for a command of its own to be applied. Such a command does not wait for the pace of entries if the log is idle.

**Cost.** Each page or count costs a commit, shared with whatever else is waiting. It is not measured. A directory with no majority is named silent after 1 s, where its leader used to answer.

**Test.** `TrueListsTest.aLeaderThatHasBeenReplacedAnswersNothing`.
