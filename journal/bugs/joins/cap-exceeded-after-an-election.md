# A room stayed over its cap if the registry elected as a dead cell returned

**Found by** reading the rules of [the shares](../../decisions/shares-of-a-cap.md), and then shown in the simulation.

**How it showed.** A cell was cut off for 15 s, and its seats went to another. The registry's leader died as it came back, and a room for 6 kept 10 listeners for good.

**Cause.** Only that leader knew that it had taken the cell for dead, so nobody had the cell [put out its surplus](cap-exceeded-after-faults.md).

**Fix.** The cell says so itself, if it has had no answer for 10 s or could not trust the shares in its log, until it has a seat for everybody who sits there. A new leader that hears this settles with it as the old one would have.

**What failed.** At first a cell said so whenever it had given up its shares. In the simulation it never had, since [an idle server hid the loss of its audio](idle-cell-keeps-its-share.md).
And on real processes a healthy cell gave them up in a stall of 2 s, and then put its listeners out in place of the other's.

**Cost.** A byte in each question to the registry. If the registry itself was away for 10 s, any cell may be the one that puts out the surplus.

**What is left.** A new leader that hears the returning cell first leaves it its share, and the cell then stops saying so. A second election within 10 s loses the settlement. So does an election in that cell's directory beside one in the registry, since only their leaders remember it. A model-run test showed both on real processes. `SeatGivenAwayTest.alsoIfItDoesSoTwice` and `alsoIfThatCellsDirectory…` are expected to fail.

**Test.** `SeatGivenAwayTest.alsoIfTheRegistryChanges…`. Its three cases with a surplus fail without the fix. In a model-run test on real processes, two rooms of two came back to their caps after one election, and neither did after two.

**Since then,** [quotas with one owner](../../decisions/one-owner-for-a-cap.md) have replaced the shares. That ended the cases that were left open here, and their tests pass.
