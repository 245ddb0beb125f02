# A new member behind a slow link never joined

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A new member of the registry behind 5 Mbit/s never got a snapshot of 3.7 MB. It logged "Ratis has shut itself down" again and again, and `records set-members` failed after 120 s with gRPC's own words about a deadline.

**Cause.** A leader sends no heartbeat while it sends a snapshot, and a piece of 1 MiB takes 1.7 s at that rate. The newcomer's election timer fires after 400 to 600 ms. By then it has the group's configuration, which does not list it yet, and Ratis closes a candidate that is not listed (`NOT_IN_CONF` in `LeaderElection`). The transfer then began again from its first piece.

**Fix.** A member that has not caught up goes back to following, where Ratis would close it (`LockedElections`). It has asked for no vote and raised no term by then. A member that had caught up and was then removed is closed as before. The same real run now joins in 13.5 s, and the longest pause in writes is 0.42 s.

**Not chosen.** Smaller pieces would only lower the rate at which it happens, and batches of entries are as large as a piece.

**Cost.** None was seen. It leans on one more of Ratis's inner calls.

**Left.** A large snapshot still [needs about 3 Mbit/s](snapshot-times-out-on-a-slow-link.md). `records set-members` still gives up after 120 s, in gRPC's words.

**Test.** `SlowLinkTest.aNewcomerTakesItsSnapshotAtFiveMbits`, which holds each piece back for 1.7 s.
