# Listeners who came back from a dropout took a room past its cap

**Found by** two model-run tests, of the registry's rooms and of a whole show.

**How it showed.** Four listeners of a room for four lost their network for 12 s, and four others got the seats. The first four came back, and eight heard for good.

**Cause.** A ticket seats its holder unasked for five minutes, and the directory took every such claim for a failover.

**Fix.** The directory lists nobody new in a room that is full, whatever kind of claim it is. A true failover is still listed, since a dead server's claims last 3 s or more. The server is told that the seat was given away, ends the session as `OVERLOADED`, and has the ticket lapse in the whole cell. Clients of every release then wait with their token. Without the lapse a client would show its ticket again at each try.

Refusing only seats that this leader had seen expire was rejected: a change of leader would forget them. In a room of several cells only this cell's count is used, since the sum may count a mover twice.

**Cost.** A returning listener can hear the few frames that are sent before the directory answers. If the directory is down at that moment, it hears until there is a leader, which then keeps the seats that it learns of first.

**Test.** `RoomLimitsTest.listenersWhoseSeatsWereGivenAwayInADropoutWaitAndHearNothing`.
