# The presence recipe dropped listeners who were still there

**Found by** two model-run tests on real processes, and a reading of other products' bug reports.

**How it showed.** After a hiccup of two seconds, a roster lacked up to a third of a cell for good, with no `missed`. So it did when the newer of two devices in two cells closed.

**Cause.** The recipe keeps a participant's event with the highest generation. A move to another cell that is called off, like a second device, leaves a departure above the seat that still stands, whose cell has nothing new to say.

**Fix.** The events of an assignment carry its mark, which starts as its generation and never falls. Having read a page, the registry asks the cells how its participants stand, and has any seat that a departure elsewhere would hide marked above it (`PresenceRead`).
That is committed, and makes an event for every reader. Backends that follow the old recipe become right.

The property test, on 120 seeds, then found a reader that began after a mark had been raised: its list showed the generation and not the mark. So a page also repeats a raised seat beside a departure that would hide it.
It also found that through 30% loss a listener can leave one server before the next has claimed it, and is unlisted for some 100 ms. That has [its own entry](moving-listener-unlisted.md).

**Considered.** Saying `missed` is simpler, but a large room would never finish listing. Dropping the departure only moves the fault: the older seat's own departure would then be ignored.

**Cost.** A page with events takes a second round of questions, and now and then a third. An event's `generation` can be higher than that of the seat.
A departure that its cell has forgotten by the time of the next read has [its own entry](clocks-order-joins-wrongly.md).

**Tests.** `PresenceTest`, with its seeded property test under random faults.
