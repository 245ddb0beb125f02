# A restore of a group of one onto more members was withdrawn

**Found by** a model-run test of the operator's tools.

**How it showed.** With the order given on a new member, the old one led alone with the records that were to be replaced. `records status` said that the restore was not carried out.

**Cause.** Ratis elects a lone member with no vote, so no gate holds it, and its first entry counts as the group going on. Since such a member asks the others before it starts, this took an order that needed longer than one election timeout.

**Fix.** A lone member that hears of an order starts Ratis with its first election put off, so it answers and writes nothing. It then takes the new history, or starts afresh once the order is gone. The rule that withdraws an order is unchanged.

**Rejected.** Not counting an election's entry as a write would loosen the rule that keeps acknowledged records.

**Larger groups** did the same if all their members started first, since they waited only for those in their log. While none is at work, they now wait for every member of the cluster file.

**Cost.** One more restart of the log after an order is withdrawn. Not measured. After a power cut, a member that is in the file and was never started holds the group up until `records stop-waiting`.

**Test.** `OperatorTest.anOnlyMemberWaitsForARestoreThatWasOrderedOnANewOne` and `aLargerGroupWaitsForARestoreThatWasOrderedOnANewMember`; `aRestoreOnANewMemberReplacesNothingThatTheOnlyOneWroteSince` guards the other side.
