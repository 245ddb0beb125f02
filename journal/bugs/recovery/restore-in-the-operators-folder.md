# A restore in the operator's own folder reported success

**Found by.** A model-run test of the operator's tools, which gave `records restore` the same `--dir` as every other command.

**How it showed.** The command and `records status` both passed, and nothing was restored. The order lay in a new `data/` on the operator's machine.

**Cause.** Having the node's keys counted as being on its host, and the operator's folder has every node's.

**Fix.** `restore` and `recover` refuse a folder that has the secrets and the hosts' install files, if no node has ever run from it.

Not chosen: asking whether the node's address is this machine's. A node may bind every address and advertise a NAT's, and the operator's folder may lie on a member's host.

**Cost.** Whoever runs nodes from that folder and has lost all of `data/` must create `data/NODE` first. The message says so.

**Test.** `RecordsCommandTest.refusesARestoreInTheFolder…`.
