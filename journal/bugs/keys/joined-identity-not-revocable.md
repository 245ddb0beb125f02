# Clients trusted a stolen joined server until the cluster key was replaced

**Found by.** It was a known issue.

**How it showed.** Removing a joined server shut it out of the cluster, but its identity still passed with clients.

**Cause.** `keys revoke`, which lists an identity in the clients' URL, took only nodes of the cluster file.

**Fix.** It takes a joined server's name too. The registry then refuses that name, since it would otherwise hand the thief the next identity. Dated certificates were rejected: released clients cannot read them, and they would end audio in a long outage of the registry.

**Cost.** Eight characters in the URL. As for any node, a client is safe only once it has the new URL, and `remove-node` alone does not reach clients.

**Test.** `RunbooksTest.aRevokedServerIsRefusedByClientsAndGetsNoOtherIdentity`.
