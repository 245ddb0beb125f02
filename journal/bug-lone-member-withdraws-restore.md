# A restore of a group of one onto more members was withdrawn

**Found by** a model-run test of the operator's tools.

**How it showed.** With the order given on a new member, the old one led alone with the records that were to be replaced. `records status` said that the restore was not carried out.

**Cause.** Ratis elects a lone member with no vote, so no gate holds it, and its first entry counts as the group going on. Since such a member asks the others before it starts, this took an order that needed longer than one election timeout.

**Fix.** A lone member that hears of an order starts Ratis with its first election put off, so it answers and writes nothing. It then takes the new history, or starts afresh once the order is gone. The rule that withdraws an order is unchanged.

**Rejected.** Not counting an election's entry as a write would loosen the rule that keeps acknowledged records.

**Left.** A larger group whose members all start before a new member with the order still goes on without it. The order is then withdrawn, nothing is replaced, and `records status` says so. The runbook now starts that member first. `OperatorTest.aLargerGroupWaitsForARestoreThatWasOrderedOnANewMember` shows it, and is expected to fail.

**Cost.** One more restart of the log after an order is withdrawn. Not measured.

**Test.** `OperatorTest.anOnlyMemberWaitsForARestoreThatWasOrderedOnANewOne`; `aRestoreOnANewMemberReplacesNothingThatTheOnlyOneWroteSince` guards the other side.
