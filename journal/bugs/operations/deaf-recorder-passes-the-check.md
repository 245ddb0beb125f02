# A recorder that heard nothing passed every check

**Found by** a model-run test of the operator's tools.

**How it showed.** A firewall dropped one recorder's datagrams. It was ready, and `cluster check` said "safe to upgrade". Restarting the other recorder then lost 65 frames.

**Cause.** Only voice servers had to hear a bridge, and the check looked at no recorder outside the cell.

**Fix.** A recorder is ready only while it hears a bridge. The check waits while a recorder of any cell is down, or fails a running recording, which the API shows as that node's `trouble`.

**What failed first.** The check read the newest 100 recordings. A second test finished 100 short ones during a final's, which then went unseen.

**Cost.** An upgrade now waits for every recorder, also those of other cells.

**Tests.** `CellCheckTest.noUpgradeBeginsWhileARecorderOfAnyCellIsDownOrDeaf` and `RecorderTroubleTest`.
