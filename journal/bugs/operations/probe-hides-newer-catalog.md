# The registry's probe made a broker forget that it was behind

**Found by** a reading of the code.

**How it showed.** In one process only: a broker that had heard of a newer version said that it was current, and so could admit a speaker on the older one.

**Cause.** Every message that names a version set the link's record of it. The probe names 0, ten times a second.

**Fix.** Only a ping lowers the record.

**Cost.** None.

**Test.** `MeshTest.staysBehindWhenAMessageNamesAnOlderVersion`.
