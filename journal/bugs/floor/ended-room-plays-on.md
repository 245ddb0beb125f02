# The end of a room succeeded while its holder stayed on air

**Found by** a model-run test that judged clients' records under random faults.

**How it showed.** With the registry cut from the other nodes for 12 s, `DELETE /v1/rooms/final` got 200. The holder was heard for
11.6 s more, also by those who joined the next room of that name. A listener whose removal got 200 went on hearing.

**Cause.** A call waited at the barrier only if the room in its result had a pending floor. An ended room's floor is free, and
a listener's removal raises no fence at all.

**Fix.** An end waits for all of its room's fences. An end and a removal also wait until the cells have the change and each of the
room's brokers has confirmed it or lost its lease. That barrier is in no log: the member that took the call runs it. Creating a
room waits for the fence of an ended namesake.

**Cost.** Ending a room whose holder is talking takes about 430 ms, as a revocation does. A removal takes a round trip to the cells and one to the
brokers, and 1.02 s if one of them is silent. With too few cells in reach, both get 503 `barrier_pending`. Throughput is not measured.

**Test.** `EndingTest`.
