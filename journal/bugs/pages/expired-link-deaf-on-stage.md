# A voice with an expired link heard nothing, under "Connected"

**Found by** a model-run test of the room page in Chromium.

**How it showed.** A visitor listened until the link's token had expired, and was then put on a stage. The page fell silent.

**Cause.** The monitor was refused, and the page kept the listener muted all the same.

**Fix.** The page plays the room's mix when its monitor has ended. With no listener, it says that a new link is needed.

**Cost.** The page has no other token, so such a voice also hears itself in the mix.

**Test.** `stage.test.ts`, "a voice whose link has expired".
