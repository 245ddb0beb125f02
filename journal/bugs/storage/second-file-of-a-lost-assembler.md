# A lost assembler left a second file in the store

**Found by** reading.

**How it showed.** A recorder stored a file and its index, and was cut off before it could report. The other made the file again, and the first stayed, unlisted.

**Cause.** Each assembler gets a new edition, and looked only for a file of that name.

**Fix.** It first looks for an earlier file that has all the present pieces, the same stop, and would have been final. It reports that one. A provisional file is never taken, since users may have deleted it.

**Cost.** One more listing for each recording.

**What is left.** An assembler that is lost before it has written the index leaves a draft, the parts of an upload, or the audio. One that is only slow may finish its copy later. Nothing is lost or misreported, and the manual asks for a lifecycle rule for the parts. Two ways to remove the rest were weighed, and neither was built:

| Option | Why not |
|---|---|
| List a bucket's unfinished uploads, and abort them | It needs a permission that existing credentials may lack. A refusal would then hold up every recording, or have to be ignored |
| Delete audio that has no index | A user who has moved an index away would lose the audio. Stagecast never deletes a file |

**Test.** `RecordingFaultsTest.anAssemblerThatIsLostBeforeItReportsLeavesNoSecondFile`. `S3StoreTest.anUploadThatBreaksOff…` is an expected failure.
