# A refused `remove-cell` had removed half of the cell

**Found by** a model-run test of the records' tools.

**How it showed.** With two of the registry's four members in the cell, the call got 409, yet nodes were gone and rooms had lost the cell.

**Cause.** Each member was checked against the count before any was removed. The second failed the same check later, after much had been published.

**Fix.** `RemovalRules` counts the members that would stay, before the log. The rule in the log is as it was, so that old logs replay alike.

**Cost.** None.

**Test.** `ApiTest.removesNothingOfACellThatTheRegistryCannotSpare`.
