# A browser caster without UDP stayed with a lost cell

**Cause.** A caster remembers servers of other cells, but they may be out of reach and slow to fail, so only its main way tried them. That way uses WebRTC.

**Fix.** Once the main way has found its UDP blocked, the ways by WebSocket try those servers too.

**Test.** `web/test/speaker.test.ts`, "a caster with one URL and no UDP…", which failed first. It uses mock sockets.
