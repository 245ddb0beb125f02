# `set-members` reported success for a new address, and changed nothing

**Found by** a model-run test of the operator's tools.

**How it showed.** The moved member never got another entry, so one more failure stopped all writes. An only member that had moved could not be backed up.

**Cause.** Ratis compares members by name, and keeps the first address that it had for each. The tools dialled the leader at its address in the log.

**Fix.** The command fails, and says to use a new name or a recovery. It also returns only when the newcomers have caught up. The tools dial the leader where the cluster file has it.

**Cost.** A member cannot move under its name while the group runs.

**Test.** `OperatorTest`: `refusesToGiveAMemberAnotherAddress`, `anOnlyMemberThatHasMovedIsBackedUpAndAfterARecoveryGrows`.
