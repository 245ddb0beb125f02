# What was recorded between two restores was deleted

**Found by** a model-run check of whole shows under faults.

**How it showed.** An older backup brought a finished recording back, and 8 s were said. A newer backup was then restored. The pieces went, and no file was made.

**Cause.** The newer records call the recording finished, and that word was enough to delete all of its pieces.

**Fix.** Clearing stops at a frame that no file holds and whose grant is from after a restore. The recorder has the registry open the recording again, and the speech gets its own file and event.

**Cost.** A new tag in the log.

**Test.** `RestoredRecordingTest.whatIsSaidBetweenTheRestoresOfAnOlderAndANewerBackupGetsItsFile`.
