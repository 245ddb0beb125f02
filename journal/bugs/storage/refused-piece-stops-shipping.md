# One refused piece stopped the shipping of all rooms

**Found by** a model-run review of the code.

**How it showed.** With one recording's folder unwritable, no other recording got its file.

**Cause.** The shipper took no further segment until the store had every piece of the last.

**Fix.** A segment remembers which recordings it still owes, and goes to the back of the queue. Only those recordings wait for it.

**Cost.** The whole segment stays on the disk until its last piece is in.

**Test.** `KeptAudioTest.piecesThatTheStoreRefusesHoldUpOnlyTheirOwnRecording`.
