# Clients trusted a joined server that had been removed

**Cause.** Nodes learn of a removal from the catalog. Clients have only their URL, which lists revoked keys, and `cluster remove-node` did not add to it.

**Fix.** For a joined server the command now also revokes, and prints the new URL. Without the cluster's secrets it says what to run.

**What is left.** A removal through the API has no secrets to revoke with, and a server that leaves by itself is not revoked either, or the URL would grow with each night.
Certificates that expire would end both. But released apps cannot read a date in one, and joined servers would stop taking listeners while the registry is down.

**Test.** `RunbooksTest.aRemovedServerIsRefusedByClientsToo`.
