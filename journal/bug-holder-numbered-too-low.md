# New brokers numbered the holder below the listeners' marks

**Found by.** Model-run tests with a broker whose clock was fast, and with encoders that took turns.

**How it showed.** After both brokers had restarted in a break, the holder was never heard again, while every status said "on air".

**Cause.** A new broker took a source's base from its wall clock. Marks under the same grant can be far above that, and everything below them is dropped as a copy.

**Fix.** Brokers leave a bookmark of each room's sequence with the lane's bridges and voice servers. Subscriptions carry its digest, so the newest spreads both ways, and a new broker moves a source above it. It is sealed, so that a faulty cell cannot use up the sequences.
Lanes keep theirs apart: otherwise a replaced source that one broker still carried would be raised above its successor.

What is left: if every node of the room stops at once, listeners keep their marks and nobody keeps a bookmark. The clock then decides, as before. A listener's own mark cannot be believed, and brokers have no disk; closing this takes a record in the registry.

**Cost.** Two more bytes for each room in a subscription, and about 45 on each hop for each new source and every 16,384 frames. One map look-up for each admitted frame. Not measured.

**Test.** `SourcesTest`, whose test of the whole cluster's restart is expected to fail, and `RandomSourcesTest`.
