# Ctrl-C during `up` left a node that `down` could not stop

**Found by** a model-run test of the operator's tools.

**How it showed.** `down` said that no node ran while one did, and the next `up` found that node's ports taken.

**Cause.** `up` starts a node in a session of its own, and only then writes its process id. `up` and `down` knew nodes only by those files.

**Fix.** They also look through the running processes for one that `up` started from this very folder. The folder is compared as that process sees it, so a container's node with the same path is left alone.

**Rejected.** A shutdown hook would not cover `kill -9`, and a node that wrote its own id would do so only once its JVM was up.

**Cost.** One pass over `/proc` in each `up` and `down`.

**Test.** `UpDownTest.upAgainFindsItsRooms…`, which takes one node's file away before `down`.
