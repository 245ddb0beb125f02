# One lost host silenced a hand-off for 520 ms

**Found by** a model-run test of [the holdover by lease](../../decisions/holdover-by-lease.md).

**How it showed.** On three hosts, the one with the registry's leader, a broker and that lane's bridge was frozen about 15 ms after a grant. In 2 tries of 14, nobody heard anything from 362 to 882 ms after the call. The others had at most 120 ms.

**Cause.** A broker on the leader's machine gives up its holdovers, and tells the other broker before it promises. Without that word, the other broker must ask a member of the registry.
A member answers only once a new leader has told it that the wait is committed, and then adds 420 ms. The word could be dropped in two ways: for coming on the other of the brokers' two links, and for overtaking the notice that it is about.

**Fix.** The word is taken on either link, and one that comes early waits for its notice. With only the first of those, 22 more tries on real processes had gaps of at most 80 ms. The second was found by reading, and shown in the simulation.

**Cost.** No message is added. A word that comes early takes one of the 4,096 places of a broker's waiting queries until its notice arrives, and is dropped if they are full.

**What is left.** The word is one datagram, repeated every 25 ms. If it is lost just as its host is, the gap is as before.

**Tests.** `HoldoverTest.needsNoMemberToSpeakForABrokerOnTheLeadersMachine` and `staysUnder200MsWhenTheLeadersWholeMachineIsLostAndTheOtherBrokerGotTheNoticeLate`.
