# The console's dialogs could act on, or speak of, another room

**Found by.** A model-run test of the console in Chromium.

**How it showed.** End, left open while the room was ended and made again, ended the newer one. A late answer appeared in the next dialog. With a cell silent, End spoke of "0 listeners".

**Cause.** The API ended rooms by name only. All questions share a few dialogs. The text ignored silent cells.

**Fix.** The end of a room takes `expected_id`, which the log checks as it applies it. Passing the floor first reads the room's id. An answer goes only to the question that asked it, and a late failure is shown on the page. The text names the silent cells.

**Cost.** A new kind of log entry, written only for an end with `expected_id`. Earlier releases cannot read it.

**Test.** `operator.test.ts`: three tests.
