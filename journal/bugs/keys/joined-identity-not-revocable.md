# Clients trusted a stolen joined server until the cluster key was replaced

**Found by.** It was a known issue.

**How it showed.** Removing a joined server shut it out of the cluster, but its identity still passed with clients.

**Cause.** `keys revoke`, which lists an identity in the clients' URL, took only nodes of the cluster file.

**Fix.** It takes a joined server's name too. The registry then refuses that name, since it would otherwise hand the thief the next identity. Dated certificates were rejected: released clients cannot read them, and they would end audio in a long outage of the registry.

**Cost.** Eight characters in the URL. As for any node, a client is safe only once it has the new URL, and `remove-node` alone does not reach clients.

**Left.** A client judges a server by its URL and the handshake alone, and a removal changes neither. So somebody who has a removed server's key, and can answer in place of a door, looks to that client just as the server did before. Only a certificate that expires could end that, and released clients read none. `RunbooksTest.aRemovedServerIsRefusedByClientsToo` is expected to fail.

**Test.** `RunbooksTest.aRevokedServerIsRefusedByClientsAndGetsNoOtherIdentity`.
