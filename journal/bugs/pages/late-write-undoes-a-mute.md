# A console's late write unmuted a voice, or recorded a room again

**Found by** a model-run test of the console in Chromium.

**How it showed.** A change of gain waited at a frozen member while another operator muted a voice. When the member woke, that voice was on air again. A late start likewise undid the stop of a recording, and a dialog that was left open recorded a later room of the same name.

**Cause.** The console guarded a stage by `expected_grant`, which a mute or a gain does not change. It did not guard recording calls at all.

**Fix.** Each dialog reads the room again, refuses if that is not what it showed, and sends the revision that it read as `expected_revision`.

**Cost.** One more read for each recording call.

**Test.** `late-writes.test.ts`.
