# With two of three cells gone, each `remove-cell` said to remove the other first

**Found by** a model-run test of the operator's tools, as a lead.

**How it showed.** No floor changed, and each `remove-cell` was refused with "Repair or remove" the other cell's bridge. No runbook had the case.

**Cause.** The refusal is right: two silent cells may only be cut off, and be giving a broker its lease. Its advice was wrong where too few voters are heard in all, since every removal is then refused.

**Fix.** The refusal then names all the silent bridges and the way out, which is in the runbook too: take them out of the cluster file and recover the registry, which [takes their votes](restore-brings-back-voters.md).
On real processes both cells could then be removed, and the listener heard a new speaker.
The manual's other way, to start the bridges under their names elsewhere, left hand-offs pending: a voter reports through its cell's directory. It now says so. With one directory member started too, on an empty disk, the grant was answered at once.

**Cost.** None. A recovery frees every floor, as ever.

**Test.** `VotersTest.pointsToARecoveryAndNotToAnotherRemovalWhenMostCellsAreGone`.
