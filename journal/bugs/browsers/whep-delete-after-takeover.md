# After a takeover, a WHEP session could not be deleted

**Found by** a model-run test in Chromium, with the player's server drained or killed.

**How it showed.** `DELETE` got 404, and the player played on and stayed listed.

**Cause.** Only the node that was called knew the session's name, and it forgot that with the player.

**Fix.** The standby is told the name with the player's credentials. It serves the URL once it has taken the player, and whichever of the two stands by redirects to the other.

**Left.** The URL names the first node. While that is down only the standby can answer, and after a restart it says 404 until the standby has enlisted it again, a second or two later.
To close that, a node would have to ask its whole cell about every name that it does not know.
A second test found the same 404 for up to 500 ms after the first node has heard of the takeover. If it wakes from a pause and has yet to hear, it answers 200, and the new owner ignores its word that the player has gone.
Heeding that word was not tried: a woken node also sends it for players that it has merely lost.

**Cost.** About 45 bytes in a message between nodes, and a name and a map entry for each player on its standby. Not measured.

**Test.** `WhepDeleteTest`. Its `endsThePlayerJustAfter…` and `endsThePlayerAsIts…` show what is left, and are expected to fail.

## The second fix: ask both servers

What was left had one cause: the node that got the request guessed who held the player. Now a session's name lists both of its servers, and `SessionRequests` asks both, every time.
A deletion is a message of its own, so it cannot be mistaken for a woken node's word that it has lost a player. The redirects inside a cell are gone, which WHIP clients need not follow anyway.

| Option | Why not |
|---|---|
| Ask the whole cell about an unknown name | 40 datagrams for a request that needs no token, and one dead server of 40 would make every answer unsure |
| Pass the request on by HTTP, to other cells too | Cells would talk to each other, and a node would have to reach its neighbours' public URLs |
| Answer 200 when the silent server has been absent for long | A paused server that wakes sends audio again, so the 200 would be false |

The price is that a `DELETE` gets 503 for as long as one of the two servers is down, although the other has ended the session. Both tests that were expected to fail now pass.
