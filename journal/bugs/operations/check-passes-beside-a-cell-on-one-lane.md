# `cluster check` passed while another cell was on one lane

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** One cell had lost the host of its lane B bridge. The check of another cell said "safe to upgrade", and then "came back well". The next step of an upgrade restarts lane A's brokers, which silenced the first cell for 2.8 s.

**Cause.** Of the other cells, the check read only their health and their canaries, which one lane satisfies. [The earlier fix](check-passes-a-cell-on-one-lane.md) looked at the nodes of the checked cell alone.

**Fix.** Before and after an upgrade, the check fails if another cell has a bridge that is down, or a node with `trouble`. Before one, it also fails if another cell's directory lacks a member. Drained cells and nodes do not count.

**Cost.** A pipeline now stops at such a fault in any cell, until that is mended, drained or removed. Another cell's dead voice server still counts only by its seats.

**Tests.** `CellCheckTest.norIsOneWhileAnotherIsOnOneLane` and `noUpgradeBeginsWhileAnotherCellsDirectory…`.
