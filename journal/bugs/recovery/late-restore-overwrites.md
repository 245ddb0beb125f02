# A restored member that came back late overwrote all that was acknowledged since

**Found by** a model-run test of the operator's tools.

**How it showed.** A restore was run on one member, which did not come up. The others went on after `stop-waiting`. When it returned, 10 of 10 newer rooms were gone, and no member kept them.

**Cause.** The command gave the member a term from the wall clock at once, which beat anything at any later time. The others held no trace of it.

**Fix.** The command only leaves an order. The members carry it out as they start (`Turnover`): all answer, the holder drafts the new history, the others set their records aside, and the holder takes the draft.
Each member notes when it last wrote to its log, and the order is withdrawn if that is later than the command. They compare ages, so their clocks need not agree.
Members of a replaced history are refused without learning the new term.

**Tried or rejected.** On paper: comparing terms, which also rise as members are stopped one by one; and swapping the data at once, to undo it later, which lets running nodes take a catalog whose version can never be taken back.

**Cost.** Stored format 2, which older builds refuse. A restore needs every member of the cluster file, and each opens its log twice. Each sync also writes 24 bytes, unsynced; that is not measured.

**Test.** `OperatorTest`: `aRestoreThatComesLateReplacesNothingEvenAfterAPowerCut`, `aBackupRestoredOnOneMemberReplacesTheStateOfAll`, `membersThatWereGivenUpCannotDisturbTheRecoveredGroup`.
