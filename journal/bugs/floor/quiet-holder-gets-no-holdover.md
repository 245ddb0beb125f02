# A holder who was quiet at the promises stayed silenced

**Found by** a model's reading of the code, and shown in the simulation.

**How it showed.** The holder paused, a hand-off began, and the registry was lost before the brokers heard its outcome. Neither speaker was heard until it was back.

**Cause.** To save an entry of the log, only a holder with a frame under 400 ms old could be held over.

**Fix.** So can any holder that is connected.

**Cost.** A hand-off from such a holder takes that entry, and the brokers' words.

**Test.** `HoldoverTest.bringsBackAHolderWhoWasQuietWhenTheBrokersPromised`.
