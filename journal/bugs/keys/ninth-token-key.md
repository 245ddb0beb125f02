# The eighth `keys rotate-token` wrote a key set that no node starts with

**Found by** a model-run test of the operator's tools.

**How it showed.** Every command exited 0, new tokens got 401, and a node that restarted exited.

**Cause.** It appended a key without the nodes' check. It also replaced the secret before the new key was trusted.

**Fix.** No set is written that a node would refuse, the secret is replaced last, and `keys issue` fails on an unusable set.

**Cost.** None.

**Test.** `KeyFilesTest.refusesANinthKeyAndChangesNothing`.
