# Players that cannot move used up a drain's asks

**Found by.** A model-run reading of the code.

**How it showed.** Of 900 seats that never moved, 400 had not been asked 2 s into a drain, and would not be until near its deadline.

**Cause.** Each step asked the first few seats that it visited, whether or not it had asked them before.

**Fix.** Only a first ask counts against the pace.

**Cost.** A listener that is slow to move no longer slows the asking of others, which stays at 1,000 a second or what the deadline needs.

**Test.** `SocketListenerTest.aDrainAsksEverybodyToMoveThoughNobodyCan`.
