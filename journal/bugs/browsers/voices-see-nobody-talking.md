# A voice's browser was told that nobody on the stage was talking

**Found by** a model-run test of stages with browsers.

**How it showed.** A voice heard its co-host, and none of its statuses said `talking`, unless its server happened to have a listener of the room.

**Cause.** The names come with the room's frames, and a speaker's socket did not subscribe to them.

**Fix.** It subscribes while its room has a stage.

**Cost.** One more copy of the mix for each server that has a speaker's socket. A server in a cell that the room may not use still names nobody.

**Test.** `stage.test.ts`, "a voice is told who is talking".
