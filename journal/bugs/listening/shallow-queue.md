# A full network behind a short queue gives gaps over 500 ms (open)

**Found by** `network-overload` with a queue of 100 or 250 ms. [a-full-network.md](../../decisions/a-full-network.md#shallow-queues-are-still-missed) has the attempts.

**How it shows.** Four seeds each gave gaps of 478 to 605 ms behind 250 ms, and of 1.7 to 2.3 s behind 100 ms.

**Cause.** A trace behind 100 ms showed a quarter of the datagrams dropped while the panel reported 40 to 50 ms, so the servers kept stepping down. Listeners cannot see loss among thinned datagrams, which name no previous frame.

**Tried, and not kept.** Shedding in cycles of four frames in place of eight, so that a lost datagram costs half the time. The scenario's seed went from 680 to 587 ms behind 250 ms, and from 1.9 to 2.6 s behind 100 ms,
since twice the datagrams meet the full queue. One run behind 100 ms without that change also counted an eviction.

**Not tried.** A listener could count a datagram as lost when the next one's stamp is later than was promised. The first half second would still drop about half of everything.

**Test.** `KnownGapsTest.aFullNetworkBehindAShallowQueueCostsUnder500Ms`, which is expected to fail.
