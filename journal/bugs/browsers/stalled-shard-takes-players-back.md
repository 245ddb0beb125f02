# A server with a stalled shard took its WHEP players back

Once the shards did the sending, a hub could be well while its audio stood still. It failed the roll call, so the standby began to play and reported that.
The hub answered the report with a mark, which means "I am sending again". The standby stopped, trusted it for 250 ms, and began again.
For as long as the stall lasted, a player had one gap after another: 279 ms at one frame a packet, and 319 ms at three (`WhepShardsTest`).

The mark now waits while the cohort's packets are with the shard. Their return sends one anyway, so this needs no threshold.
Asking whether any shard is stalled was the other option. It was not built, since it would also keep back the cohorts of healthy shards.

Two smaller faults had the same cause, that the hub took a packet for sent once it had handed it over:

- A shard that woke sent its last packet to a player who had been removed meanwhile. It now looks at a flag before each send.
- A status counted packets that the shard had dropped as too old: 92 in 2 s, with none sent. The browser client takes that for blocked UDP, and turns to WebSocket for good. Each player's packets are now counted as they leave.
