# A refused join ended a phone that had been offline for over 70 s

**Found by** a model-run test of the core, on real processes.

**How it showed.** Phones were offline for 80 s. Their owners tried laptops while the directory stood still, were refused, and gave up. The phones came back by ticket, and all eight ended with `REPLACED`.

**Cause.** [A join is only a bid](refused-join-ends-a-session.md) until its client takes it up, but one to a seat with no assignment was settled at once, to save a commit.
No assignment does not mean no session: an assignment is forgotten after 70 s, and a ticket lasts five minutes.

**Fix.** For 30 to 60 sweeps after it forgets an assignment, the directory keeps one bit for the seat, among 2^23 (`Forgotten`). A join to such a seat is a bid like any rejoin.

At first every sweep set bits. A model-run review saw that members would then differ after an upgrade: one that replays 0.2.0's sweeps would have bits that another's snapshot of them lacks.
So a sweep has a new tag in the log, and the old one sets none (`DirectoryTest.keepsNoBitFor…`). This was not shown on real processes.

**Considered.** Settling no join at once adds a commit to every join. Keeping assignments for five minutes would divide the cell's capacity for departures by five, and keep names longer than promised.
Having the server take the settlement back comes too late for a phone that returns as the directory does.

**Cost.** A join takes a second entry, off the path of its acknowledgement, if its participant's assignment was forgotten in the last 5 to 10 minutes, or longer ago in a cell that has had few sweeps since.
So does a newcomer who shares a bit: by calculation 4% of them, after 320,000 have left. Up to 2 MiB of bits, and a part appended to snapshots, of one to four bytes a seat.
In three runs each of `bench directory`, in turns on 32 idle cores, 200,000 first joins took 2.1 to 2.2 s at 85fd83ef against 2.1 to 2.6 at 30cfd09b, and their rejoins 2.8 to 3.2 against 3.0 to 3.9. That covers every change between the two, and has no forgotten seats.

**Left.** A directory that begins with empty disks, or from the records of 0.2.0, does not know whom it forgot before. `DirectoryTest.soDoesOneThatHasBegun…` is expected to fail.

**Tests.** `GivenUpJoinTest.norOneWhoseAssignmentIsForgotten…` and `DirectoryTest.takesAJoinForOnlyABid…`. On real processes, all 16 phones hear again.
`DirectoryTest.keepsAnUnclaimedAssignment…` wanted a snapshot of its empty size after seven sweeps. It now wants the name gone then, and the empty size 60 sweeps later.

**Today.** The bits, their tag in the log and the tests above went when the directory began to commit only assignments. No join ends a session before it is taken up (`GivenUpJoinTest.aRefusedJoinDoesNotBarATicket…`).
On real processes, 8 phones were offline for over 90 s, and the directory had forgotten them. Their laptops' 8 joins timed out while it had no majority, and were committed afterwards. All 8 phones heard again, in one run.
