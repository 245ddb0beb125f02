# A new leader led for ever, and took no write

**Found by** a model's reading of Ratis 3.3.0, and shown in one process with slow syncs.

**How it showed.** A connection was reset while the followers synced a new leader's first entry. That leader then refused every write, and nobody replaced it.

**Cause.** Only the reply to an entry raises a follower's match index. After a reset Ratis does not send the entry again, and heartbeats succeed, so the
first entry never commits. A leader takes nothing before it has, so no later entry could mend that.

**Fix.** A heartbeat names the entry that the leader believes the follower to end with. A follower that has that entry, and has synced it, now gives its index in the reply.
That also frees the last write before a lull, which waited for the next one.

**Rejected.** Handing over when a leader is not ready in time needs a threshold, and mends only the first entry. Sending the entry again would have led into
[an acknowledgement without a sync](acknowledged-before-sync.md).

**Cost.** None in format: the field is Ratis's own. A lost reply costs one heartbeat, 200 ms.

**Test.** `AcknowledgementsTest.aNewLeaderTakesWritesThoughTheRepliesToItsFirstEntryWereLost`.
