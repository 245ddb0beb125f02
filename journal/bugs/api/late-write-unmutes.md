# A write that arrived late unmuted a voice, or started a recording again

**Found by** a model-run test of the console, in Chromium.

**How it showed.** A change of gain was held up at a frozen member while a voice was muted at another. When the first woke, the voice was on air again. A recording restarted in the same way, and a dialog that stayed open recorded a later room of the same name.

**Cause.** `expected_grant` does not change with a gain or a mute, and the recording calls took no condition.

**Fix.** A room has a `stage_revision` and a `recording_revision`, and those calls take an `expected_revision`. Each is the catalog version of the last such call, so no two rooms share one. Comparing the voices or the recording's id instead would pass after a change and its undoing, and after a stop that overtook its start.

**Cost.** A call that changes nothing now takes a catalog version. The registry keeps two more numbers for each room that has had such calls.

**Test.** `LateWritesTest`.
