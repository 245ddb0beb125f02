# Key files were renamed with no sync of their folder

**Found by** a reading of the code.

**How it showed.** Not seen. A power cut could have brought back an old key, or lost a revocation that had been reported as done.

**Cause.** `SafeFiles` synced the text but not its name.

**Fix.** It syncs the folder, and each that it makes.

**Cost.** One more sync for each file; not measured.

**Test.** `KeyFilesTest.syncsTheFoldersThatNameAKey` reads the syncs from a flight recording.
