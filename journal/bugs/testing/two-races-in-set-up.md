# Two tests of the records raced their own set-up

**Found by** CI.

**How it showed.** `ComparisonsTest` once waited 90 s for a damaged member to notice. `RecordsCommandTest` failed in 2 runs of 9, because `cluster check` did not name a late member.

**Cause.** In the second, the late node was listed before the directory had been founded, so it became a true member. `records status` showed that in both failures.
The first is inferred from the code: members compare again only once their log has grown, and the test wrote nothing after the damage.

**What failed.** We first guessed that a link counted as in its group before its first ping. Changing that did not help.

**Fix.** One test writes an entry after the damage, and the other waits until the directory has been founded. No assertion changed.

**Cost.** None.

**Test.** Those two.
