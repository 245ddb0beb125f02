# `stop-waiting` on a disk that was put back from an image loses writes (open)

**Found by** the reasoning behind [the disk rule](../../decisions/disk-rule.md).

**How it shows.** A and B acknowledge a write while C is away. A dies, B is put back from an image, and the operator runs `stop-waiting`, against its help. The write is gone.

**Why it is open.** B and C then hold, bit for bit, what they would hold had the write never been made. No check among them can refuse the one case and allow the other,
and refusing both leaves only `recover`, which loses the same write and frees every floor too. A mark on the disk is rolled back with it. Running nodes may know a higher version of the catalog,
but not after a power cut, and not for a directory. What can be seen is refused: an empty, a damaged or a half-filled disk.

**Test.** `OperatorTest.stopWaitingLosesNothingThoughADiskWasPutBack`, which is expected to fail.
