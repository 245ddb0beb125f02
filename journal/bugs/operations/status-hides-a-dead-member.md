# `records status` succeeded with members dead that the file no longer listed

**Found by** a model-run test of the runbooks, on real processes.

**How it showed.** Two of five members were stopped and taken out of the file. The command succeeded, and the next restart left the registry with no leader.

**Cause.** It asked and counted only the file's members.

**Fix.** It shows every member of the longest log too, and fails while the group and the file differ.

**Cost.** None.

**Test.** `RecordsCommandTest.statusFailsWhileTheGroupHasAMemberThatTheFileHasDropped`.
