# The manual said that a drained recorder exits

**Found by** a model-run test of the operator's tools.

**How it showed.** A drained recorder ran on after its deadline. The manual's list of nodes that do not exit left recorders out.

**Cause.** A recorder's drain only sends new recordings elsewhere, so it is still needed for those that it has. The product was right.

**Fix.** The list names recorders.

**Cost.** None.

**Test.** None is new, since the product did not change.
