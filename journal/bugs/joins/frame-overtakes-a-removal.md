# A removed listener plays one new frame as a cut ends

**Found by** a model-run test with one-way cuts, on real processes.

**How it showed.** A listener was removed while nothing from the brokers or the registry reached its cell. When the cut changed direction, it played one frame that was spoken seconds after the answer.

**Cause.** A broker repeats a removal every 20 ms, and sends a frame as often. Whichever is next when the link comes back arrives first.

**Still open.** Sending the removal ahead of each frame would only make it rarer: the cut can end between the two, or lose the first. To close it, each frame must name the catalog's version, and a server that lacks that version must hold back the room's audio from everybody,
since it cannot know who was removed. That changes the audio's format, and silences a room for another's removal. Neither was built.

**Test.** `EndingTest.norDoesAFrameOvertakeItAsTheCutEnds` is expected to fail. `aRemovalOutlastsALongDeafnessThatTurnsToMuteness` holds it to one frame.
