# A message sent just before its room ended was lost, and not reported

**Found by** a tester, in 1 of 48 trials with a far registry.

**Cause.** An end followed its message by one commit, and every node dropped the room at once. So a message that needed any repair never came.
The SDK also ended without reporting the holes that it knew of, or handing over what waited behind them. The browser's client did both.

**Fix.** The leader ignores an end until the room's last message is 1.5 s old, and ignores new messages meanwhile. Their members offer both again every 200 ms,
so nothing is stored and no byte changes. A held end is not in the log, and so is not acknowledged. At the end, the SDK hands over or reports all that it knows of the backend's.

In the simulation, 24 listeners under each of 16 seeds were owed 384 messages. These were lost in silence. After the fix, all arrived.

| Trouble | Before | After |
|---|---|---|
| A silent room | 0 | 0 |
| The same, and every member 100 ms away | 0 | 0 |
| A third of the listeners lose 20% | 26 | 0 |
| One bridge is dead, and the other loses 20% | 240 | 0 |
| The message's copies are lost for 50 ms | 77 | 0 |
| A voice server dies | 3 | 0 |

So distance alone did not show it, and the tester's own case was not repeated.

| Not built | Why |
|---|---|
| Hold for a message's whole life of 5 s | A write is answered within 5 s, so each such end would get a 503 |
| Name the last number in the end | Only this tells a listener who heard nothing during the hold. It needs new bytes in the catalog and to clients, and by itself delivers nothing |
| Delay the message's answer | Every message would pay for the last |

**Cost.** Such an end takes up to 1.7 s longer, and the speaker is heard meanwhile. If a broker is lost too, it can need a retry.

**Test.** `LastMessageTest`, and `SocketMessagesTest.aReaderThatStallsAsTheLastMessage…`.
