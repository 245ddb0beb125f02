# The room page gave up a grant that then came through

**Found by.** A model-run test of the room page in Chromium.

**How it showed.** With the registry short of a majority, "Take the floor" ended in "That did not work". The grant then committed: the speaker was cut off, and nobody was on air.

**Cause.** The demo backend and the page took an open outcome for a refusal.

**Fix.** The page repeats the request, under one key, until it is answered. If its visitor leaves first, it gives back whichever grant is theirs, and repeats that too.

**Cost.** None. A tab that is closed while the registry is down can still leave its grant standing; listeners then see "(not connected)".

**Test.** `microphone.test.ts`: the last two tests.
