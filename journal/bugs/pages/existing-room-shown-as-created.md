# The console took a room that existed for one that it had created

**Found by** a model-run test of the console in Chromium.

**How it showed.** With the registry down, an operator created a room whose name was taken. When the registry came back, the dialog closed as a success.

**Cause.** After a write with no answer, the console looked only for a room of that name.

**Fix.** A creation carries an idempotency key. Once the room is seen, the console repeats the call under that key, and shows its answer.

**Cost.** None.

**Test.** `late-writes.test.ts`, "a room that existed already…".
