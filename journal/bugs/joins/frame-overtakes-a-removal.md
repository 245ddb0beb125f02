# A removed listener plays one new frame as a cut ends

**Found by** a model-run test with one-way cuts, on real processes.

**How it showed.** A listener was removed while nothing from the brokers or the registry reached its cell. When the cut changed direction, it played one frame that was spoken seconds after the answer.

**Cause.** A broker repeats a removal every 20 ms, and sends a frame as often. Whichever is next when the link comes back arrives first.

**Fix.** Each datagram of frames between servers names the last removal that its sender had, and each urgent removal names the one before it. A bridge or a voice server holds frames back until that chain is whole.
It is the chain and not the catalog that must be whole, so a cell that hears but is not heard plays on for everybody else.

**What we did not do.** Sending the removal ahead of each frame would only make it rarer: the cut can end between the two. Naming the catalog's version would hold audio for every change of any room.

**Cost.** A few bytes in each such datagram. Removals that come under 10 ms apart are gathered, so frames wait up to that long at each of two hops. A removal that is lost holds one lane for 20 ms.
A cell that has fetched a whole catalog with new removals in it plays only once its voice servers have that too.

**Tests.** `EndingTest.norDoesAFrameOvertakeItAsTheCutEnds` and `aRemovalOutlastsALongDeafnessThatTurnsToMuteness`.
