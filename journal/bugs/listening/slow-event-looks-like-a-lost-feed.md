# A slow `onFrame` was reported as a lost feed

**Found by.** A model-run test of clients, as a lead; then shown on real processes.

**How it showed.** With an `onFrame` of 120 or 450 ms, the listener said `RECONNECTING` or `JOINING` for good, with `NO_FEED` or `TOO_LATE`, while frames played.

**Cause.** Each datagram promises the next within about 60 ms. The listener judged that promise straight after the event, with the next datagram unread in its socket.

**Fix.** A promise that falls due during an `onFrame` is put off by the time that the event took.

**Cost.** One more reading of the clock for each frame; not measured. A server's death is noticed later by the length of the events that run meanwhile.

**Test.** `SlowApplicationTest`. Its case of 450 ms fails without the fix. The simulation reads more in a turn than the real loop, and so passed 120 ms before too.
