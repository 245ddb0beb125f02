# Doors kept sending newcomers to a directory whose disk hung

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** No join committed in the cell, yet `directory_available` stayed 1, and each newcomer waited 3.5 s there before it tried another.

**Cause.** A server took any answer to its heartbeat to mean that joins can commit. A leader needs no disk to go on leading, or to answer.

**Fix.** A leader whose log has applied nothing for 250 ms, though it has something to, answers no heartbeat. After 2 s of that the doors send newcomers elsewhere, and `DirectoryUnavailable` has its condition. It puts an empty command through an idle log every 5 s, so that it knows before a join does.

**Cost.** A quiet directory syncs its disks every 5 s.

**Test.** `AssignmentTest.sendsJoinsToAnotherCellWhileADirectoryLeadsButCommitsNothing`.
