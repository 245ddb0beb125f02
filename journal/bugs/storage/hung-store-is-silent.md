# A store that hung showed no trouble

**Found by** a model-run review of the code.

**How it showed.** Frames piled up on the disks, with no `trouble` and no alert. A disk that hung raised no alert either.

**Cause.** Only the disk's calls were timed, and only calls that ended were counted as failures.

**Fix.** Every errand is timed from the last answer that it got, so a long assembly is no hang. After 10 s it is reported, and counted at each report.

**Cost.** None.

**Test.** `KeptAudioTest.aStoreThatHangsIsReportedAndCounted`.
