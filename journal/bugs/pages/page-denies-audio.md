# The room page said that no server could take a listener who was hearing

**Found by.** A model-run test of the room page in Chromium.

**How it showed.** With the directories down and a standby playing, the warning stood for minutes.

**Cause.** It went by the lack of a status alone.

**Fix.** While audio arrives, the page says that, and that it cannot tell who speaks.

**Cost.** None.

**Test.** `microphone.test.ts`: a listener who still hears.
