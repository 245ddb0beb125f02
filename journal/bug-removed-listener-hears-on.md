# A removal got 200 while a cell that could not be heard played on

**Found by** a model-run test with one-way cuts.

**How it showed.** With a cell's or one voice server's outbound link cut, a removed listener played up to 2.8 s of speech from after the answer.

**Cause.** [The call waits for the brokers](bug-ended-room-plays-on.md), since the catalog goes wherever their audio does. But a follower that has been silent for 0.7 s is [sent no entries](bug-ended-room-by-name.md), and is fed for 4 s.

**Fix.** Brokers and bridges send such a follower the removals by themselves, ten times a second while it may be fed. It puts them in force ahead of its catalog, and a bridge passes them on.

**Rejected, and not built.** Stopping the audio of a server that knows itself behind would silence a cell for any change of the catalog in a short cut.

**Cost.** None while every follower is heard. A lost datagram delays the removal by 100 ms.

**Test.** `EndingTest.shutsOutAListenerWhoseServersAreStillFedButNoLongerHeard`.
