# Lists and counts lacked listeners who were moving between cells

**Found by** a model-run test of the core, on real processes.

**How it showed.** `room assign` moved 100 listeners, while the link from the registry to their old cell's directory dropped datagrams for 0.6 s. Answers that named no silent cell lacked up to 23 of them.

**Cause.** The new cell replied before a listener had come, and the old one, when asked for the third or fourth time, after the listener had gone. [The old seat is kept](moving-listener-unlisted.md) for less than the second that a cell has to reply.

**Fix.** If one of several cells replied only after it was asked again, all that replied are asked once more, and the new replies count. If those are far apart too, both rounds count:
whoever had left a cell in the first is in another in the second. Lists, counts, look-ups and the overview all do so (`SecondLook`).

Replies to the first asking are under 250 ms apart. In simulation the SDK's listeners were all found with replies 600 ms apart, and not with 800. Browsers were not measured.

**Considered.** Keeping every departed seat for a second more would make every departure that late. Always asking twice would double every read.

**Cost.** Such a read takes a second round: up to 1 s more, within its 3 s, and a cell that misses that round is named silent. Where a cell is over 250 ms there and back from the registry, every read does.
A count from two slow rounds takes each cell's larger number, so it has those who moved meanwhile twice.

**What is left,** by reading, and not shown. Two counts still take one round, since a second would use time that they need: the overview's, if a cell has listeners in 4,096 rooms or more;
and the one by which a drain is judged, which could take a room for empty if all its listeners were changing cells just then.

**Tests.** `MoversTest`. On real processes, none of 635 answers was short after the blips, against 25 of 752 before; and none of 226 at 20% loss, against 4 of 373. Nor was any of 762 overviews, against 21 of 728.

**Since then.** [A later decision](../../decisions/unknown-means-wait.md) deals with what this entry leaves open.
