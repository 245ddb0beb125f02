# A speaker who had just come was carried into the next room of that name

**Found by.** It was a known issue.

**How it showed.** A room ended just after a speaker came, and was opened again. The speaker was never told of the end, and was connected to the new room.

**Cause.** Until its next lease, a broker is [not sure](ended-room-by-name.md) which room a name meant. So it answered the end with `UNAVAILABLE`, and judged the token afresh 250 ms later.

**Fix.** A broker also becomes sure as it learns of the end, if it holds its lease, lacks no version that it has heard of, and knows no later room of that name.

A smaller case stays. If the end and the new room reach a broker together, it cannot tell which of them the speaker came for, and a speaker who misses the broker's answer dials again. Either then gets in by its token, which must still be valid, as a newcomer would. Making every pass firm was rejected, since a broker that is cut off would again end the new room's caster.

**Cost.** None.

**Test.** `StaleCatalogTest.norDoesOneWhoHasOnlyJustCome`, and the expected failure beside it.
