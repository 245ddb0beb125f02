# A voice with an expired link heard nothing, under "Connected"

**Found by** a model-run test of the room page in Chromium.

**How it showed.** A visitor listened until the link's token had expired, and was then put on a stage. The page fell silent.

**Cause.** The monitor was refused, and the page kept the listener muted all the same.

**Fix.** A page with a speaker's token connects its monitor as soon as it is in the room. The monitor's pass then outlives the token. If the monitor has ended all the same, the page plays the room's mix, or with no listener says that a new link is needed.
The first fix was only that fallback, and left the voice hearing itself. Lending the monitor the listener's receipt cannot work, since brokers go by a pass of their own. The early monitor first kept the page out of the browser's back-and-forward cache, which `microphone.test.ts` caught, so a closed monitor now stops its track.

**Cost.** One more socket and source for each visitor with a speaker's link. So that a shared link cannot lock the caster out, monitors that are not on a stage get only the first 256 of a node's 512 places. One that finds no place before its token expires gets the fallback.

**Test.** `stage.test.ts`, "a voice whose link has expired", and `DeclaredSourceTest.monitorsThatWait…`.
