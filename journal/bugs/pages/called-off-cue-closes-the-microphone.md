# Calling off a cue closed the holder's microphone

**Found by** a model-run test of the room page in Chromium.

**How it showed.** After a grant to the holder had called off a cue, the page said that the floor was taken, and the room was silent. After a revocation in a cue, it said that the cued speaker had the floor.

**Cause.** The page took any newer grant for a loss. It also believed a cue that the brokers' word had already overtaken.

**Fix.** A turn follows a hand-off that leads back to its own participant, if it saw its grant in force just before. One that was out of touch still ends. A holder who is cut off in a cue waits for the status that says why.

**Cost.** None.

**Test.** `turn.test.ts`, and `cue.test.ts` in a browser.
