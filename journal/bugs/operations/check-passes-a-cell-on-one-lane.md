# `cluster check` called a cell on one lane safe to upgrade

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A firewall cut lane A's broker from a cell's bridge. Every node was up and ready, and the check passed. Restarting lane B's bridge then silenced the cell for 1.4 to 5.5 s.

**Cause.** The check asked only that each voice server is fed, which one lane does, and that the registry hears each slot's broker.

**Fix.** The registry already knew from the bridges' reports which brokers they reach. The API now shows a bridge that misses a slot's broker as that node's `trouble`. `cluster status` prints it, and the check fails on it, before and after an upgrade.

**What the first fix missed.** A second test cut the bridge from the voice servers instead, and the check passed again. The brokers' roll calls say which servers each lane's bridges hear, so a server that one lane misses now has `trouble` too.

**Cost.** One more field in `GET /v1/cluster`. The bridge's `/readyz` still passes: it says when a restart is over, and must do so while a broker is down.

**Tests.** `RestartInTurnTest.aBridgeThatMissesItsBroker…`, `.soIsAVoiceServer…` and `CellCheckTest.aCellOnOneLane…`.
