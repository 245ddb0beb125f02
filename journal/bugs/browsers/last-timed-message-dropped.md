# A browser dropped a timed message when the room ended just after it

**Found by** using the manual on a cluster of real processes.

**How it showed.** The backend sent a message with a capture time to a silent room, and ended the room. The Java listener and player got it. Chromium, on both transports and with or without a delay, got nothing and reported nothing missed.

**Cause.** The message waited for the sound's lag, which is taken at its longest while there is no sound. The room's end emptied the inbox.

**Fix.** At the end, messages whose moment is past are handed over, and the rest are reported as missed.

**Test.** `inbox.test.ts` and `captions.test.ts`.
