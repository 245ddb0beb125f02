# A removed cell's directory member came back with its disk, and led a second directory

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A cell with a directory of one was removed, and built again on new nodes. Its old host was then added by "Replace a member". Both led, `records status` exited with 0, and look-ups missed 4 of 10 acknowledged joins.

**Cause.** Newcomers founded their directory with history 0, like the removed one, so neither replaced the other. A lone member went on whenever no other log listed it. `records status` counted no leaders.

**Fix.** Newcomers that the registry lets found a directory do it as `restore --empty` would: the first by name gives itself the order. Their history is then the later one, so an old member sets its records aside and waits for `set-members`, and nobody hears it meanwhile.

A lone member does not start while another in its file is at work in a group without it, under the same history. `records status` wants exactly one leader, and `set-members` refuses to merge two groups.

**Rejected.** Letting every newcomer give the order: the second would replace the first's history, or be withdrawn with an alert. Emptying the lone member when both histories are first ones: nothing says which is the old one.

**Cost.** Founding waits for the first member by name to be in the catalog and reach the registry, where any member did. Each founder restarts its log once more, and the first keeps an empty folder in `set-aside`. Not measured.

**Since then.** This left out members that were not marked as newcomers. The registry now numbers every new directory's history, and only a development cluster may have a group of one.

**Tests.** `SecondGroupTest`. On real processes nothing was missed with groups of one or three, nor with the old cluster file, where `records status` and `set-members` failed and said why.
