# Going back to the last release by the manual left every cell without a directory

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** The registry was restored and granted floors, but each directory waited to be founded, and nobody could join.

**Cause.** The steps emptied the directories and restored only the registry, whose backup says that they have been at work. The steps were older than that rule.

**Fix.** The steps restore each directory with `--empty`. The rule is right, and the old release cannot change.

**Cost.** One more command for each cell.

**Test.** None here, since it takes the old release's programs.
