# A stalled WebSocket was not told its end, or its receipt

**Found by.** A model-run reading of the code.

**How it showed.** A listener that was not reading when it was removed or replaced saw only a lost connection, and would join again. A receipt that was dropped was not renewed for a minute or two.

**Cause.** Both went through the rule that drops audio for a slow client, and the socket was closed at once.

**Fix.** They wait for the client. After an end, the client closes the socket, or the server does 8 s later.

**Cost.** An ended socket may stay open for 8 s.

**Test.** `SocketListenerTest.oneThatHasStalled…` and `.oneThatStalls…`.
