# Speakers and monitors were never asked to leave a draining server

**Found by** a model-run test of the browser client.

**How it showed.** At SIGTERM a monitor was cut off for 100 ms. A caster on air held the server up until its deadline, and was then cut off. The manual says that both get `move`.

**Cause.** A drain visits seats, and a speaker has none. Its `move` meant only that the server reached no broker. A server that was stopping waited only for sources on air.

**Fix.** A speaker's socket is told to move when its server or cell drains and there is another machine to name. A server that is stopping waits for those sockets.
A client moves at once, so one that knows only the draining server would go round in a tight loop. One that comes during a drain is therefore asked only halfway to the deadline. Refusing it was the other option, but would strand a caster with one URL.

**Cost.** A client that ignores `move` holds a stopping server for 20 s, even if it is not on air.

**Test.** `voices.test.ts`, "leave a server that gets SIGTERM" and "nothing but a monitor".
