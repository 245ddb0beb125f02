# A large snapshot never arrives at 2 Mbit/s (open)

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A member of the registry that needed a snapshot had not caught up after 50 s behind 2 Mbit/s. That alone proves little, since at 10 Mbit/s about 19 MB took 17 s. The test below shows it within one process: ten pieces that should take 42 s had not arrived after 90 s.

**Cause,** as read in its source. Ratis sends up to eight pieces of 1 MiB ahead, and gives the transfer up if one is not answered within 24 s of being queued. No transfer resumes where another broke off. So a snapshot that takes over 24 s needs 8 MiB in 24 s, or 2.8 Mbit/s. The member stays behind, and the group has one copy fewer. In those 90 s the member took ten pieces at most, so the leader may also be slow to try again. That was not traced.
A second cause may act sooner: `Upkeep` drops the connection of a follower that has not answered for 3 s, and one piece in 3 s is the same 2.8 Mbit/s. A longer timeout alone would then not help.

**Why it is not fixed.** Three changes of Ratis's settings were weighed from its source, and none was run. A longer timeout keeps the pieces of failed transfers on the leader's heap for longer, and `Appender` bounds that memory by those 24 s. Smaller pieces, or fewer ahead, bring answers sooner, and Ratis notes a piece as pending only after it has sent it, so an answer could overtake the note on busy cores. Smaller pieces look the most promising, and need a run under load with a full registry.

**Test.** `SlowLinkTest.aMemberTakesALargeSnapshotAtTwoMbits`, which holds each piece back for 4.2 s and is expected to fail.
