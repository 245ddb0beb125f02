# A member whose disk hung passed for ready

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** No join committed in the cell, and the directory's `/readyz` and `records status` both passed.

**Cause.** Both asked only whether the member had caught up once and had a leader. A disk that hangs gives no error, and a leader needs none to go on leading.

**Fix.** `Stalls` notes when a member's log has had entries unsynced, or a leader's uncommitted, for 2 s without moving. Both checks then fail and say which it is. It holds for the registry too.

**Cost.** An idle directory shows it up to 5 s later, at its next probe. The canary goes deaf only when it next joins, within 30 s.

**Test.** `FailingDiskTest.saysWhoseDisksHangUntilTheyMoveAgain`.
