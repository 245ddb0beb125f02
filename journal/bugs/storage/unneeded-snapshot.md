# A follower left its group for 2 s over a snapshot that it did not need

**Found by** the model-run starts and stops of [bug-stop-hangs.md](../operations/stop-hangs.md): 38 times in about 3,800 stops.

**How it showed.** `leaves directory/east and will try again: NoSuchFileException: .../sm`, and `log_faults_total` rose on a sound disk.

**Cause.** A follower whose log already holds a snapshot's last entry stores nothing. It still synced the folder of snapshots, which a young member does not have.

**Fix.** A folder that is not there is not synced.

**Cost.** None.

**Test.** `FailingDiskTest.aSnapshotThatIsNotNeededIsNoFaultOfAMemberThatHasNone`.
