# The room page said "You are not on air" while the room heard the microphone

**Found by.** A model-run test of the room page in Chromium.

**How it showed.** A speaker took the floor through a proxy, which was then stopped. The audio went on by UDP.

**Cause.** The page took the lack of a status for "not on air", but a client that reconnects keeps its last connection sending.

**Fix.** The page says "You may be on air" when it has no status, and "Your microphone is open" whenever it is. Closing the old connection would have made the words true too, but would silence a room for a restart of its proxy.

**Cost.** None.

**Test.** `microphone.test.ts`: a speaker who is heard while the page is cut off.
