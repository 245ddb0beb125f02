# Nothing reported a turn after a restore that no recorder saw

**Found by** a model-run review of the fixes to restored recordings.

**How it showed.** A restore reopens a finished recording, and somebody speaks while no recorder runs. No file and no event told of that turn. If the recorders saw a later turn, its file was called whole.

**Cause.** The new recording began at the first frame in the store. Only the registry knows that the floor was given before that.

**Fix.** The assembler asks the registry when the floor was first given again. Unless the tapes prove that nothing was aired from then until their first frame, the file starts at that grant, and lists the time as unwatched. The answer comes from the events, so it needs the grant to be among the last 100,000.

**Cost.** One more question to the registry for each recording that a restore reopens, and its file waits for the answer.

**Test.** `RestoredRecordingTest.aTurnInItsReopenedRoomThatNoRecorderSawIsReported` and `soIsOneBeforeTheFirstWordThatTheySaw`.
