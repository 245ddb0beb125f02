# The room page could wait for ever with an open microphone

**Found by** a model-run test in Chromium, which took the network away as the page posted its offer.

**How it showed.** After 45 s the microphone was still open, and the room heard it when the network came back.

**Cause.** [The limit of 15 s](page-goes-live-after-outage.md) began with the first status.

**Fix.** It begins when the microphone is opened.

**Cost.** A speaker whose first connection takes over 15 s presses again.

**Test.** The first in `web/test/turn.test.ts`.
