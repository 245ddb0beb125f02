# A browser that waited for a seat asked for a token at every attempt

**Found by** a model-run test of the clients, in which a listener in a full room called its token function 22 times a minute.

**Cause.** A token that had let nobody in was dropped after each failure, since it might expire meanwhile, and a first token that is refused ends the client.

**Fix.** A token is kept through `overloaded`. One that has waited so is renewed when the relay refuses it, like one that has been let in.

**Cost.** One refused attempt each time that a token expires in the wait.

**Test.** `listener.test.ts`, "waits for a seat".
