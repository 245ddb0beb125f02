# A speaker who had just come was carried into the next room of that name

**Found by.** It was a known issue.

**How it showed.** A room ended just after a speaker came, and was opened again. The speaker was never told of the end, and was connected to the new room.

**Cause.** Until its next lease, a broker is [not sure](ended-room-by-name.md) which room a name meant. So it answered the end with `UNAVAILABLE`, and judged the token afresh 250 ms later.

**First fix.** A broker also became sure as it learnt of the end, if it knew no later room of that name. A speaker who missed that broker's answer still dialled again with its tentative pass, and got in. Making every pass firm was rejected, since a broker that is cut off would again end the new room's caster.

**Fix.** A broker that holds its lease is sure at once. The registry acknowledges a name's next room 1.6 s after the voters have the end, and a lease lasts 1 s. So a speaker whom a leased broker puts in the old room came before that acknowledgement. Only a broker without a lease gives tentative passes, and the first fix is gone.

**Cost.** A speaker who dials before its room's creation is answered, and within a second of a broker's being cut off, may be told that the last room has ended.

**Tests.** `StaleCatalogTest.norDoesOneWhoHasOnlyJustCome…`, and `norDoesOneThatIsStillCutOff…` for the other side.
