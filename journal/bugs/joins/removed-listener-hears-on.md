# A removal got 200 while a cell that could not be heard played on

**Found by** a model-run test with one-way cuts.

**How it showed.** With a cell's or one voice server's outbound link cut, a removed listener played up to 2.8 s of speech from after the answer.

**Cause.** [The call waits for the brokers](../floor/ended-room-plays-on.md), since the catalog goes wherever their audio does. But a follower that has been silent for 0.7 s is [sent no entries](../floor/ended-room-by-name.md), and is fed for 4 s.

**Fix.** Brokers and bridges send such a follower the removals by themselves, again and again while it may be fed. It puts them in force ahead of its catalog, and a bridge passes them on.

That left a follower that was still heard, but had lost the entry: it learnt of it from the next ping, and then had to ask. In the simulation a burst of 30 ms let the listener hear 0.2 s more, 0.7 s if the server turned mute then,
and up to 1.5 s if it lost 70% of what it sent. Now every follower is sent a removal each 20 ms, until it says that its catalog has it.

The end of a room does not have the fault: its audio stops at the brokers.

**Rejected, and not built.** Stopping the audio of a server that knows itself behind would silence a cell for any change of the catalog in a short cut.

**Cost.** One or two more small datagrams each way on each link that carries audio, for a removal or for all those of 10 ms; not measured. Each lost datagram delays the removal by 20 ms, on a link that loses frames too.

**Test.** `EndingTest.shutsOutAListenerWhoseServersAreStillFedButNoLongerHeard`, `.aRemovalThatIsLostOnTheWay…` and `.theEndOfARoomHolds…`.
