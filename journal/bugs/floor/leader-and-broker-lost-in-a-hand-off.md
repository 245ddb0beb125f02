# Losing the leader and a broker in a hand-off silenced the room for 1.8 s

**Found by** a sweep in the simulation ([notice.md](../../decisions/notice.md)), and shown on real processes by a model-run test.

**How it showed.** Stopping both between the brokers' promises and the commit of the wait gave 1,896 ms of silence.

**Cause.** The new leader could not move the surviving broker's deadline, so the holder was cut while the other broker's lease was waited out.

**Fix.** A new leader [gives each open notice again](late-broker-carries-no-holder.md), so the holder is back with its first commit. That needs no
order among leaders beyond the log's.

That left 420 ms in the simulation when the wait was already in the log: brokers counted all of it from after the election. The leader now also tells them
the wait as it proposes it, and once it is committed they count from then.

**Still open.** The room is silent from the deadline, 0.4 s after the promise, until there is a leader. That passes 500 ms if an election takes over about 0.85 s, or the registry
loses its majority. A broker that has promised cannot tell whether the other lane has started the successor, and only the log can say.
Another protocol would only move that moment. The lanes must agree on the switch, so there is a time at which one has promised and does not know what the other was told. If the other lane and the registry both fall silent then,
it can play neither speaker. A later first deadline would cover a longer election, but makes every hand-off that much slower than the promised 500 ms.

**Cost.** One more message to each broker for each hand-off.

**Test.** `HandoffSilenceTest.lastsOnlyFromTheDeadlineToTheElectionWhenTheLeaderIsLostWithABroker`.

**Since then.** [A later decision](../../decisions/silence-in-a-hand-off.md) deals with what this entry leaves open.
