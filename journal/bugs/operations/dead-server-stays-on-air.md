# A cell whose servers and bridges had all died kept its listeners and its speaker

**Found by** a model-run test of [an earlier fix](stale-heartbeat-believed.md), on real processes.

**How it showed.** A cell's two `voice bridge` nodes were killed while an RTP caster was on air through one. `cluster status` called them `down`, but still with a listener, a hearing canary and `ON_AIR 1`.
`drain`, `remove-node` and `remove-cell` were refused for that speaker, and `drain --force --wait` failed for that listener.

**Cause.** A directory that hears no bridge cannot tell that a silent server is dead, and keeps it on record. The registry could tell, from the brokers' roll calls, but still used its last heartbeat.

**Fix.** `ServerReports` drops the report of a server that the status calls `down`, so it reads like any other dead server. The status takes its figures from there too. A server that is cut from its directory, and that a bridge hears, keeps its last word.

**Cost.** None in speed or format. A server that is cut from its directory, and that no bridge names to a broker, can be drained though a speaker still reaches the brokers through it, as was already so once its directory had struck it off.

**Tests.** `CutServerTest.countsNoListenersOnceItHasDied…`, `SecondEncoderTest.nobodyIsOnAirThroughANodeThatDied…`, and `aDrainIsStillRefusedOnce…` for the other side.

**Since then.** [A later decision](../../decisions/unknown-means-wait.md) deals with what this entry leaves open.
