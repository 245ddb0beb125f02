# Each change of room dialled a dead server first

**Found by** a model-run test of the clients on real processes.

**How it showed.** A listener's only URL was of a machine that was off, and it played at a server that it had been told of. Each `changeRoom` then cost 6.5 to 8.5 s of silence.

**Cause.** A change of room began at the present server only if the application had given its URL.

**Fix.** It begins at the present server in either case. A first fix forgot that server after a room's end and in a second quick change, as another such test showed. A restored listener still dials only what the application has given.

**Cost.** Such a listener does not go back to its own URL when it changes rooms, until its server fails.

**Test.** `doors.test.ts`.
