# One ticket held a seat on every server, and a standby played to somebody who was not listed

**Found by** two model-run tests on real processes, with clients of their own making.

**How it showed.** Three devices showed one ticket to three servers. All heard and were renewed for good, and the API counted one. And a client that gave up its seat heard from its standby for five minutes, unlisted.

**Cause.** The directory let any number of servers hold one generation, for any time, and a standby claimed nothing.

**Fix.** If a seat has had several holders for 10 s, which is longer than any lease, the leader tells all but the last to end it (`FormerHolders`). The session is closed as if its listener had left, so a client that was there after all fails over.
A standby that has played for 2 s, and still hears from its listener, makes a claim that ends no other session, so its listener is listed and counted.

**What is left.** A ticket must open any server with no control node. So a client that shares one can still have several devices hear, by covers or by taking seats afresh every 10 s; the participant is then listed, once.
One that opens a new standby every 2 s stays unlisted until its ticket lapses.

**Cost.** Two more entries in a batch for each long cover. Not measured.

**Test.** `OneSeatTest`.
