# A silent cell was taken to be empty

**Found by** a model-run test of the records' tools, and a reading of the code.

**How it showed.** While a cell's directory restarted, `room assign` moved a room with listeners to a drained cell, and `remove-node` took a running server with no check.
A drain of that cell counted none of its listeners against the seats that would remain.

**Cause.** The rules looked at the replies alone, and took one that was marked out of date as true.

**Fix.** `Judge` holds that a room may have listeners if a cell of its own is silent. `ServerReports` asks the bridges' word about a server whose directory is silent:
one that they hear counts as full, and must be drained before it is removed.

**What failed.** Counting every silent cell made the drills `drains` and `sick-cell` fail, by refusing to assign empty rooms. A cell that is past its drain's deadline is known to be empty without its word, and so is a draining one of any room that is newer than the drain.

**Cost.** Draining a cell that has audio but no directory needs `--force` if the other cells could not seat it full.

**Tests.** `DrainRefusalTest`: `takesNoSilentCellToBeEmpty`, `keepsSeatsForTheListenersOfASilentCell`, `removesNoRunningServerOfASilentCellUntilItIsDrained`.
