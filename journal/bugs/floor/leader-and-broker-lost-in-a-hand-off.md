# Losing the leader and a broker in a hand-off silenced the room for 1.8 s

**Found by** a sweep in the simulation ([notice.md](../../decisions/notice.md)), and shown on real processes by a model-run test.

**How it showed.** Stopping both between the brokers' promises and the commit of the wait gave 1,896 ms of silence.

**Cause.** The new leader could not move the surviving broker's deadline, so the holder was cut while the other broker's lease was waited out.

**Fix.** A new leader [gives each open notice again](late-broker-carries-no-holder.md), so the holder is back with its first commit. That needs no
order among leaders beyond the log's.

That left 420 ms in the simulation when the wait was already in the log: brokers counted all of it from after the election. The leader now also tells them
the wait as it proposes it, and once it is committed they count from then.

**What that left.** The room was silent from the deadline, 0.4 s after the promise, until there was a leader. A model-run test froze one host with both roles, and heard gaps of 904 ms.
We had argued that no protocol could help, since a broker that has promised cannot tell what the other was told. That is so for two parties, but the voters are a third.

**Second fix.** A broker now holds over on its own lease, and any member of the registry can say when a lost broker's holdovers end. [The decision](../../decisions/holdover-by-lease.md) has the options.

**Cost.** One more message to each broker for each hand-off, and one or two between the brokers.

**Tests.** `HoldoverTest.staysUnder500MsWhenABrokerIsLostWhileTheRegistryIsUnheard` and `staysUnder200MsWheneverTheLeadersMachineIsLostWithItsBroker`.
