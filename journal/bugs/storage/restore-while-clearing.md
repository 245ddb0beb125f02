# A room that was restored while its pieces were deleted went unrecorded

**Found by** a model-run test of recording on real processes.

**How it showed.** The list said `recording`, and none of 508 frames was kept.

**Cause.** A job that was busy ignored its return to the catalog, and was removed when its deletions ended.

**Fix.** The job records again at once, and the result of its earlier errand is dropped. That errand cannot delete the new pieces, since [pieces go only by proof](../../decisions/deleting-by-proof.md).

**Cost.** None.

**Test.** `KeptAudioTest.aRoomThatIsRestoredWhileItsPiecesAreBeingDeletedIsRecordedAtOnce`.
