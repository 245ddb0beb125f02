# `cluster check` passed while a member was out of its group

**Found by** a model-run test of the runbooks, on real processes.

**How it showed.** With one member's Raft port blocked, it said "safe to upgrade".

**Cause.** A member counted as well if its UDP link was up.

**Fix.** Members of the registry and of directories say in their pings whether they take part. The API shows it as `out_of_group`, and the check fails on it.

**Cost.** One byte in each ping.

**Test.** `RecordsCommandTest.theCheckBeforeAnUpgradeNamesAMemberThatTakesNoPartInItsGroup`.
