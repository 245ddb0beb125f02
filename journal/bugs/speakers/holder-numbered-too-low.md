# New brokers numbered the holder below the listeners' marks

**Found by.** Model-run tests with a broker whose clock was fast, and with encoders that took turns.

**How it showed.** After both brokers had restarted in a break, the holder was never heard again, while every status said "on air".

**Cause.** A new broker took a source's base from its wall clock. Marks under the same grant can be far above that, and everything below them is dropped as a copy.

**Fix.** Brokers leave a bookmark of each room's sequence with the lane's bridges and voice servers. Subscriptions carry its digest, so the newest spreads both ways, and a new broker moves a source above it. It is sealed, so that a faulty cell cannot use up the sequences.
Lanes keep theirs apart: otherwise a replaced source that one broker still carried would be raised above its successor.

That left the case in which every node stops at once: listeners keep their marks, and nobody a bookmark. So a broker also files its bookmark in the registry's log, and asks for the one on file when a holder comes.
Only a leader that has applied the whole log answers. Only the slot's holder asks, since a deposed broker would raise a replaced source above its successor.
On real processes, with one broker's clock 30 minutes fast and every node killed in a break, two listeners who stayed played 0 frames in 6 s before, and 307 after.

Audio does not wait for the registry, so a source that starts while it is down is not on file, and one broker's fast clock could still decide. Bases therefore follow the cluster's clock, which a broker keeps through the outage.
One that starts during it goes by the median of the cells if that is earlier than its own. A base that is too low is raised by any bookmark; one that is too high cannot be taken back.

**Still open.** The sequence can also be ahead because a source's own count is, or because most clocks are fast. If that begins while the registry is down, and every other node stops before it is back, only listeners know their marks.
A broker cannot take their word, since any one of them could then use up the room's sequences.

**Rejected, and not built.** Bases from a counter in the log in place of the clock would close that, but not cover a speaker whose own count jumps, or encoders that take turns faster than the counter runs. One high-water mark for the whole cluster would let any speaker use up every room's sequences.

**Cost.** Two more bytes for each room in a subscription, and about 45 on each hop for each new source and every 16,384 frames. One map look-up for each admitted frame. In the registry, one command in each lane for each grant or new source and every 262,144 frames, about 160 bytes of heap for each room that has been spoken in, and a new part of the snapshot. Not measured.

**Test.** `SourcesTest`, and `RandomSourcesTest`, which ends each history with a restart of every node. For what is open, `SourcesTest.orIfItsCountRanAheadOfTheClockWhileTheRegistryWasDown`.

**Later.** What was left open here was taken up in [a redesign](../../decisions/source-numbering.md).
