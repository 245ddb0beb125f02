# Hand-offs beside faults can still leave over 500 ms of silence (open)

**Found by** adding `handoff_gap_ms = 500` to `drill fuzz`'s schedules, in the simulation. That is now `--handoffs`. The usual schedules cannot bear the limit: most of their holders stop at the call, which by design leaves 440 ms plus round trips.

At first 18 of 150 were over it. Fifteen named a listener whose whole cell had failed, whom the measure now leaves out, as `gap_ms` does. One was [a second grant](second-grant-leaves-silence.md), which is mended. One, with a leader that had lost its disk, was not traced and no longer shows.

| Schedules | Over the limit | Gap | Cause |
|---|---|---|---|
| `--handoffs`, seeds 1 to 150 | 2 | 601 and 616 ms | The registry's messages were delayed by 0.6 to 0.7 s. By reading, the successor waits for one round trip between the leader and the brokers, whatever that takes |
| `--failover --handoffs`, seeds 1 to 70 | 4 | 570 to 630 ms | A listener's server failed just as the floor changed hands. Two were traced |

Those two listeners were about 200 ms away, at three frames a datagram. They must drop the holder's last 150 ms or so, which they cannot prove to be in time. Their server failed about at the deadline, and the standby's first frame came 450 ms later.
Each part is within its own bound. Shortening the first means playing frames that may be fenced, and the second is the round trip of asking the standby.

The `--failover` row was run with a caster who never pauses. A new holder talks through the script's pauses, in which the judge does not allow for a listener's own link, and that gave false gaps.
Leaving the pauses out made these schedules easier, so they are back. With them, two of seeds 1 to 40 failed. One was not explained by that, and was [the relay's fault](../storage/refused-start-of-a-turn.md).

**The large scenarios** now limit `handoff_gap_ms`. They have not been run at full size since, and the last final had 610 ms against its new limit of 500.

**Tests,** both expected to fail: `HandoffSilenceTest.staysUnder500MsWhenAFarListenersServerFailsAsTheFloorChangesHands` and `staysUnder500MsWhenTheRegistryIsLostAfterThePromises`. `RandomSchedulesTest` runs four seeds that pass.

**Since then.** [A later decision](../../decisions/silence-in-a-hand-off.md) deals with what this entry leaves open.
