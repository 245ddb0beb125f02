# A new leader let listeners with receipts into a full room

**Found by** a model-run test of the core under faults.

**How it showed.** Eight browsers waited, with receipts, for a full room for eight. The directory's leader was paused for 2 s, and 16 heard.

**Cause.** A join with a receipt was held only to the leader's count, which a new leader begins at 0.

**Fix.** Every join to a capped room waits until the leader knows all seats, unless its seat is listed already.

**Cost.** A listener with no standby, who loses its server and the directory's leader at once, waits up to 3 s longer for a capped room.

**Test.** `RoomLimitsTest.aNewLeaderAdmitsNobodyByAReceiptBeforeItKnowsAllSeats`.
