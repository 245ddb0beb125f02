# After a takeover, a WHEP session could not be deleted

**Found by** a model-run test in Chromium, with the player's server drained or killed.

**How it showed.** `DELETE` got 404, and the player played on and stayed listed.

**Cause.** Only the node that was called knew the session's name, and it forgot that with the player.

**Fix.** The standby is told the name with the player's credentials. It serves the URL once it has taken the player, and whichever of the two stands by redirects to the other.

**Left.** The URL names the first node. While that is down only the standby can answer, and after a restart it says 404 until the standby has enlisted it again, a second or two later.
To close that, a node would have to ask its whole cell about every name that it does not know.

**Cost.** About 45 bytes in a message between nodes, and a name and a map entry for each player on its standby. Not measured.

**Test.** `WhepDeleteTest`. Its `endsThePlayerJustAfter…` shows what is left, and is expected to fail.
