# A file began with speech from before its start

**Found by** a model-run check of whole shows under faults.

**How it showed.** With one lane 3 s behind, a recording opened with a frame from 2.5 s before the call, and claimed 132 missing frames.

**Cause.** Late frames were kept whatever their time.

**Fix.** A tape drops what was captured before a start that came after the room's creation.

**Cost.** None.

**Test.** `RecordedTimeTest.whatASlowLaneBringsFromBeforeTheStartIsLeftOut`.
