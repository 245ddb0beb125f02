# A faulty recorder could stop the whole registry

**How it showed.** `BadBuildTest` has one cell's recorder send well-formed messages with made-up values. In one run every member of the registry met a log entry that it could not read, which stops a real member for good. In another, a recorder of a healthy cell wrote silence until its file passed 2 GB.

**Cause.** A recorder sends its whole catalog entry when it hands a recording in, so that a restored registry can take up one that it has lost. The registry believed that for any id below its version, with or without a restore. An entry with a salt of 0 and the id 0 can be read, but what is then written cannot, since 0 announces a salt. And an entry could name any recorders and any times.

**Fix.** The leader proposes its own entry if the catalog lists the recording. It takes the recorder's only for an id that a restore has leapt over, and reopens a finished one only if there has been a restore. The check is made before the proposal, so old logs replay as they did.

**What is left.** After a restore a faulty recorder can still make recordings up. A recording's own assembler can report any file.

**Test.** `BadBuildTest` with `LIES`, and the mutant `recording-believes-any-report`.
