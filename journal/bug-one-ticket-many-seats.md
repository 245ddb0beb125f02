# One ticket held a seat on every server, and a standby played to somebody who was not listed

**Found by** two model-run tests on real processes, with clients of their own making.

**How it showed.** Three devices showed one ticket to three servers. All heard and were renewed for good, and the API counted one. And a client that gave up its seat heard from its standby for five minutes, unlisted.

**Cause.** The directory let any number of servers hold one generation, for any time, and a standby claimed nothing.

**Fix.** If a seat has had several holders for 10 s, which is longer than any lease, the leader tells all but the last to end it (`FormerHolders`). The session is closed as if its listener had left, so a client that was there after all fails over.
A standby that has played for 2 s, and still hears from its listener, makes a claim that ends no other session, so its listener is listed and counted.

**What is left.** A ticket must open any server with no control node. So a client that shares one can still have several devices hear, by covers or by taking seats afresh every 10 s; the participant is then listed, once.
Ending a long cover would silence a listener whose own server it does not hear, and one shared token gets the same by joining in other cells.

**A new standby every 2 s** still heard unlisted. Now a standby that its listener has play, or resend, also asks the directory at once whether any server holds that seat, and claims it if none does.
The question goes with the next heartbeat and skips the log, so a passing cover costs a look-up and no commit. A standby that starts by itself does not ask: half a cell's would, in the middle of a stampede.

**Cost.** Two more entries in a batch for each long cover. Not measured.

**Test.** `OneSeatTest`. `aTicketLetsOnlyOneDeviceHear` is expected to fail.
