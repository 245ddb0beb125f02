# `keys issue` without `cluster.history` brought a retired cluster key back

**Found by** a model-run reading of the key commands, and then shown on real processes.

**How it showed.** After the three steps of `rotate-cluster`, `secrets/cluster.history` was left out, as by a backup of `secrets/` from the day of `init`. `keys issue` exited with 0.
`relay.url` named the retired key again, and a node that restarted never became ready, since the others refused it. Revoked identities would have been issued again too.

**Cause.** A missing history reads as one of no steps, which is right for a new cluster. Nothing compared it with the keys that it was about to overwrite.

**Fix.** Each `identity.key` holds its serial, which is the number of steps. If one of a node in the cluster file is ahead of the history, no key is written and the command asks for the file. That covers `up`, `revoke` and `rotate-cluster`, which issue first.

**Left.** A whole folder that is put back, `keys/` included, agrees with itself and is taken. Running nodes keep their newer keys.

**Cost.** With the history gone for good, those commands are refused for as long as the later `identity.key` files are in the folder.

**Test.** `KeyFilesTest.issuesNothingFromAHistoryThatIsMissingOrOlderThanTheNodesKeys`. On real processes the command now exits with 2, and the restarted node is ready.
